# The lines and the verdict of `hour`. README.md gives the rules.
def mb: . / 1e6 | round;

# From the samples that begin and end each minute. A node that restarted counts from its start.
def costs:
  [range(length - 1) as $minute | .[$minute].nodes as $before | .[$minute + 1]
   | {$minute, archive, disk: (.nodes | map(.disk) | max), index: (.nodes | map(.index) | max), backlog: (.nodes | map(.backlog) | add),
      cpu_ms: ([$before, .nodes] | transpose | map([0, .[1].cpu_ms - (if .[0].pid == .[1].pid then .[0].cpu_ms else 0 end)] | max) | add)}];

def cost_text:
  "busy \(.cpu_ms / 3000 | round)% disk \(.disk | mb) index \(.index | mb) archive \(.archive | mb) backlog \(.backlog | mb)";

def latency: [.p50, .p99, .worst_window_p99, .p999] | map(round) | join("/");
def cpu: (map(.cpu_ms) | add) * 1000 / ([1, (map(.events) | add)] | max) | round;

def minute_text:
  "\(.minute)\t\(if .faults != [] then .faults | join(",") elif .within_limit then "ok" else "MISS" end)"
  + " append \(.append_ms | latency) read \(.read_ms | latency) usage \(.usage_ms | latency) group-lag \(.group_lag_ms.max | round)"
  + " failed \(.failed) stall \(.stall) cpu \([.] | cpu) \(cost_text)";

def judge($samples; $notes):
  . as $report
  | ($notes | group_by(.fault) | map(add)) as $faults
  | ($samples | costs | map(
      (60 * .minute) as $from | $report.timeline[$from:$from + 60] as $seconds
      | . + $report.minutes[.minute]
        + {events: ($seconds | map(.appends + .usage) | add), stall: ($seconds | map(.stall.ms // 0) | max),
           failed: ($seconds | map(.appends_missed + .usage_missed + .reads_missed) | add),
           faults: [$faults[] | select(.from < $from + 60 and (.to // infinite) >= $from) | .fault | sub("^[0-9]+:"; "")]})) as $minutes
  | ($minutes | length / 6 | ceil) as $sixth
  | ($minutes[:2 * $sixth][-$sixth:] | cpu) as $early
  | ($minutes[-$sixth:] | cpu) as $late
  | [
      (select(.wrong > 0) | "\(.wrong) wrong answers"),
      ((.refused + .unknown + .reads_refused) | select(. > 0) | "\(.) appends and reads failed"),
      ($faults[] | select(.to == null) | "\(.fault) did not end well"),
      ($minutes | map(select(.faults == [] and (.within_limit | not))) | length | select(. > 0) | "\(.) minutes without a fault were outside the limit"),
      (select($late > 1.15 * $early) | "the CPU for an event grew by over 15%")
    ] as $misses
  | ($minutes[] | minute_text),
    "cpu \($early) in the second sixth, and \($late) in the last",
    if $misses == [] then "passed" else "missed: \($misses | join("; "))\n" | halt_error(1) end;
