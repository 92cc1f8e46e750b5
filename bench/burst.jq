# One line from two reports: a steady load, and an extra one that joined it at second $first for $length seconds.
def normal: .appends_missed + .reads_missed == 0 and .append_p99_ms <= 25 and .read_p99_ms <= 25;
. as [$base, $extra]
| ($first + $length) as $over
| ($base.timeline[$first:$over] + $extra.timeline) as $during
| ([$base.timeline[$over:][] | select(normal | not) | .second + 1 - $over] | max // 0) as $recovery
| [
  $name,
  "served \($during | map(.appends) | add / $length | round)/s",
  "with p99 \($extra.append_ms.answered_p99 | round)",
  "refused \($base.refused + $extra.refused) in p50/p99 \($extra.refusal_ms | [.p50, .p99] | map(round) | join("/"))",
  "unknown \($base.unknown + $extra.unknown)",
  "elections \($base.elections)",
  "lag \($extra.generator_lag_ms | round)",
  (if $over + $recovery < ($base.timeline | length) then "normal after \($recovery) s" else "NOT normal at the end" end),
  "p99 by second since \($base.timeline[$over:] | map(.append_p99_ms | round) | join(","))"
] | join(" ")
