# Tells a starved load machine from a stalled shard, in a run of `boxes`. Its input is the parts' files, and $stats has each
# machine's CPU times as rows of [Unix second, all ticks, idle ticks, stolen ticks]. README.md gives the rules.
($stats | add) as $machines
| (.[0].run | .start_at + .warmup_seconds) as $zero
| length as $loads

| def use($machine; $from; $to):
    $machines[$machine] // []
    | [(map(select(.[0] <= $zero + $from)) | last), (map(select(.[0] >= $zero + $to)) | first)]
    | if all and .[1][1] > .[0][1] then transpose | map(.[1] - .[0]) | {idle: (100 * .[2] / .[1] | round), stolen: (100 * .[3] / .[1] | round)}
      else {} end;

  def condition($from; $to):
    {lag: (.generator_lag_ms[([$from, 0] | max):$to] | max // 0 | round)} + use("load-\(.part)"; $from; $to)
    | .starved = (.lag >= 250 or .stolen >= 25 or (.idle // 100) < 5);

  def use_text: if .idle then "\(.idle)% idle, \(.stolen)% stolen" else "no CPU times" end;
  def condition_text: "\(.lag) ms late, \(use_text)";
  def ends: .second + (.ms / 1000 | ceil);

  def most_stolen($from; $to):
    [$machines | keys[] | select(startswith("node-")) | {name: .} + use(.; $from; $to)] | max_by(.stolen)
    | select(.stolen) | "; most stolen from \(.name): \(use_text)";

  [.[] as $part | $part.stalls[] | . as $stall | . + {part: $part.part} + ($part | condition($stall.second; $stall | ends))] as $stalls

| def stall_text:
    . as $stall
    | ($stalls | map(select(2 * .ms >= $stall.ms and .second < ($stall | ends) and ends > $stall.second) | .part) | unique | length) as $witnesses
    | "\(.ms) ms at second \(.second), shard \(.shard), load \(.part) (\(condition_text));"
      + " \($witnesses) of \($loads) load machines saw one half as long then\(most_stolen(.second; ends) // "")";

  ($stalls | map(select(.starved | not)) | max_by(.ms) | values | "longest stall at a sound load machine: \(stall_text)"),
  ($stalls | map(select(.starved)) | max_by(.ms) | values | "longest stall at a STARVED load machine: \(stall_text)"),
  (map(.failed = ([.failures[], .read_failures[]] | add // 0) | select(.failed > 0)) | sort_by(-.failed) | select(length > 0)
   | "calls failed at \(length) of \($loads) load machines",
     (.[:5][] | .part as $part
      | "  load \(.part): \(.failed) failed"
        + ($stalls | map(select(.part == $part)) | max_by(.ms)
           | (values | "; \(if .starved then "STARVED" else "sound" end) in its longest stall, at second \(.second) (\(condition_text))") // "; it saw no stall")))
