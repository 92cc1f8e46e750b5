# One short line from the JSON of `hawser bench`. README.md explains its fields.
def ms: if . < 10 then (. * 10 | round) / 10 else round end;
def latency: [.p50, .p99, .worst_window_p99, .p999] | map(ms) | join("/");
def counts: to_entries | map("\(.key)=\(.value)") | join(",");
[
  "\($name):\(($rate | select(. != "")) // (.run.load | split("/")[0]))",
  (if .within_limit then "ok" else "MISS" end),
  "\(.appends_per_s | round)/s",
  "append \(.append_ms | latency)",
  (select(.reads > 0) | "read \(.read_ms | latency)"),
  (select(.usage_ms.max > 0) | "usage \(.usage_ms | latency)"),
  (select(.group_lag_ms.max > 0) | "group-lag \(.group_lag_ms | [.p99, .max] | map(ms) | join("/"))"),
  "stall \(.longest_shard_stall_ms | round)",
  (.elections | values | "elections \(.)"),
  (.hand_overs | values | select(. > 0) | "hand-overs \(.)"),
  (.server_cpu_us_per_append | values | "cpu \(round)"),
  (select(.appends_per_s > 0) | "client-cpu \(.generator_cores * 1e6 / .appends_per_s | round)"),
  (select(.refused > 0) | "refused \(.refused_by_code | counts)"),
  (select(.unknown > 0) | "unknown \(.unknown)"),
  (select(.reads_refused > 0) | "reads-refused \(.reads_refused)"),
  (select(.generator_lag_ms > 50) | "lag \(.generator_lag_ms | round)"),
  ($note | select(. != ""))
] | join(" ")
