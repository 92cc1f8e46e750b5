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
