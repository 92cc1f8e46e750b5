# What hostile traffic at the rate of CAPACITY costs. The real load offers twice that unless a rate is given, so what
# each line serves is all that the cluster can. The first and last lines have no attacker.

# besieged ATTACK...: a line for each. attack_NAME sends until the load ends, and prints how much it sent.
besieged() {
    local attack before sent
    for attack in none "$@" none; do
        schedule
        standard_load "$attack" "${rate:-$((2 * CAPACITY))}"
        before=$(refused_by_nodes)
        at -3
        sent=$("attack_$attack")
        await_loads
        report "$attack" "sent $sent, counted as refused $(($(refused_by_nodes) - before))"
    done
}

attack_none() { echo 0; }

# Strangers connect to the peer ports and send noise. A node hangs up on each, so the rate counts connections.
scenario_garbage() {
    use_cluster
    besieged noise
}

attack_noise() { "$(jdk)/bin/java" "$bench/Garbage.java" "$CAPACITY" $((MEASURE + 2)) $(jq -r '.nodes[].peer' "$cluster/cluster.json"); }

# Node 5 is stopped, and its keys send the others made-up entries.
scenario_forgeries() {
    use_cluster
    kill_node 5
    besieged unsealed sealed
    discard_cluster
}

attack_unsealed() { forge unsealed; }
attack_sealed() { forge sealed; }
forge() { tool Forgeries "$cluster/node-5/node.conf" "$1" "$SHARDS" "$CAPACITY" $((MEASURE + 2)) $(seq "$PORT" 3 $((PORT + 9))); }

refused_by_nodes() {
    for node in 1 2 3 4 5; do get "$node" /metrics || true; done |
        awk '/^hawser_(connections_refused_total|frames_rejected_by_sender_total.*sender="5")/ { sum += $NF } END { printf "%.0f\n", sum }'
}
