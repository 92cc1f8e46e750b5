# More load than the cluster can take, and what follows.

# burst BASE TOTAL: a steady load, and on top of it, from its third second, ten seconds that bring it to TOTAL.
burst() {
    local first=2 length=10
    schedule
    MEASURE=$((first + length + 10)) standard_load base "$1"
    zero=$((zero + first))
    # Its warm-up ramps up from the moment that the steady load begins to be measured.
    WARMUP=$first MEASURE=$length standard_load extra $(($2 - $1))
    await_loads
    jq -rs --arg name "$name:$2" --argjson first $first --argjson length $length -f "$bench/burst.jq" \
        "$work/base.json" "$work/extra.json"
}

scenario_overload() {
    new_cluster 5
    burst "$half" "${rate:-$((2 * CAPACITY))}"
}

# A test: it fails if a backlog of signature checks changes a leader.
scenario_slow_signatures() {
    "$(jdk)/bin/javac" -d "$work/agent" "$bench/SlowSignatures.java"
    "$(jdk)/bin/jar" --create --file "$work/agent.jar" --manifest <(echo "Premain-Class: SlowSignatures") \
        -C "$work/agent" .
    HAWSER_NODE_JAVA_OPTS="${HAWSER_NODE_JAVA_OPTS:-} -javaagent:$work/agent.jar" new_cluster 5
    (($(grep -l "signature checks are slowed" "$cluster"/node-*/node.log | wc -l) == 5)) ||
        { echo "bench: the agent found no signature check to slow" >&2 && return 1; }
    burst $((CAPACITY / 10)) "${rate:-$((2 * CAPACITY))}"
    jq -e '.elections == 0' "$work/base.json" >/dev/null
    discard_cluster
}

by_second() { jq -r --argjson from "$2" '"p99 by second " + (.timeline[$from:] | map(.append_p99_ms | round) | join(","))' "$work/$1.json"; }

# Half of capacity for 10 s, nothing for 15 s, and then half of capacity again at once. Only the last part is listed.
scenario_after_idleness() {
    use_cluster
    echo "${rate:-$half}" >"$work/main.rate"
    awk -v rate="${rate:-$half}" 'BEGIN {
        print "at_us,op,tenant,stream,bytes"
        for (at = 0; at < 30; at -= log(1 - rand()) / rate) {
            if (at >= 10 && at < 25) at = 25
            printf "%d,append,%d,s%d,2048\n", at * 1e6, rand() * 4096, rand() * 100
        }
    }' >"$work/trace.csv"
    hawser bench --json --timeline --trace "$work/trace.csv" --warmup 0 >"$work/main.json"
    echo "$name:${rate:-$half} $(by_second main 25)"
}

# Node 5 is restarted as the measured time begins, and takes its shards back with nothing compiled yet.
scenario_cold_node() {
    half_load
    at 0
    kill_node 5
    start_node 5
    await_loads
    report main "$(by_second main 0)"
}
