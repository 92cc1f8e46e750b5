# Judges a run of `boxes`, from its merged report with a timeline. README.md gives the rules.
def median: sort | .[length / 2 | floor] // 0;
def step($name; $from; $to):
  .timeline[$from:$to] as $all | ($all[2:] | map(.append_p99_ms)) as $tails
  | {$name, $from, failed: ($all | map(.appends_missed + .reads_missed) | add), p50: ($all | map(.append_p50_ms) | median),
     p99: ($tails | median), worst: ($tails | max), read: ($all | map(.read_p99_ms) | median),
     longest: ($all | map(.append_max_ms) | max), stall: ($all | map(.stall.ms // 0) | max)};

($starts | sort_by(.from)) as $starts
| [range($starts | length) as $i | step($starts[$i].name; $starts[$i].from; $starts[$i + 1].from)] as $steps
| [
    (select(.wrong > 0) | "\(.wrong) wrong answers"),
    ((.refused + .unknown + .reads_refused) | select(. > 0) | "\(.) calls failed"),
    (.longest_shard_stall_ms | select(. > 1000) | "a shard stalled for \(round) ms"),
    ($double | values | (.wrong + .refused + .unknown) | select(. > 0) | "\(.) appends failed at twice the rate"),
    ($steps[] | select(.name != "late-rotation" and .p99 > 1.5 * $steps[0].p99) | "\(.name): p99 over 1.5 times the quiet one"),
    ($orders[] | select(.exit != 0) | "\(.name) exited with \(.exit)"),
    ($orders[] | select((.name == "removal" or .name == "moves") and .seconds > 120) | "\(.name) took \(.seconds) s")
  ] as $misses
| ($steps[] | "\(.from)\t\(.name): failed \(.failed), p50 \(.p50 | round), p99 \(.p99 | round), worst second's \(.worst | round), longest \(.longest | round), reads' p99 \(.read | round), stall \(.stall)"),
  ($orders | map("\(.name) \(.seconds) s") | join(", ")),
  if $misses == [] then "passed" else "missed: \($misses | join("; "))\n" | halt_error(1) end
