# What hostile traffic costs a saturated cluster. The load offers twice CAPACITY unless a rate is given, and the attacker
# sends as much as the cluster has served in its best second. It stands for another machine, so it has the last fifth of
# the cores to itself.

volley_seconds=3
cores=$(nproc)
first_hostile_core=$((cores - (cores + 4) / 5))

pin() { taskset -pc "$1" "$BASHPID" >/dev/null; }

cluster_beside_attacker() {
    pin "0-$((first_hostile_core - 1))"
    new_cluster 5
}

# besieged ATTACK...: a line for each, from one load in which quiet spells and volleys take turns.
# attack_NAME takes the arguments of Volleys.java, and prints how much it sent.
besieged() {
    local offered=${rate:-$((2 * CAPACITY))} volleys=$(((MEASURE / volley_seconds - 1) / 2)) attack before sent
    local served=0 last=warm
    ((volleys > 0)) || { echo "bench: $name needs a MEASURE of $((3 * volley_seconds)) or more" >&2 && return 1; }
    schedule
    MEASURE=$((2 * volley_seconds)) standard_load warm "$offered"
    await_loads
    for attack; do
        served=$(jq "[.timeline[].appends, $served] | max" "$work/$last.json")
        last=$attack
        schedule
        standard_load "$attack" "$offered"
        before=$(refused_by_nodes)
        sent=$(pin "$first_hostile_core-$((cores - 1))" && "attack_$attack" "$served" "$zero" "$volley_seconds" "$volleys")
        await_loads
        jq -r --arg name "$name/$attack" --argjson offered "$offered" --argjson length "$volley_seconds" \
            --argjson volleys "$volleys" --argjson sent "$sent" --argjson refused $(($(refused_by_nodes) - before)) \
            -f "$bench/siege.jq" "$work/$attack.json"
    done
    discard_cluster
}

# Strangers connect to the peer ports and send noise. A node hangs up on each, so the rate counts connections.
scenario_garbage() {
    cluster_beside_attacker
    besieged noise handshakes
}

attack_noise() { garble noise "$@"; }
attack_handshakes() { garble handshakes "$@"; }
garble() { tool Garbage "$@" $(seq "$PORT" 3 $((PORT + 12))); }

# Node 5 is stopped, and its keys send the others made-up entries.
scenario_forgeries() {
    cluster_beside_attacker
    kill_node 5
    besieged unsealed sealed garbled
}

attack_unsealed() { forge unsealed "$@"; }
attack_sealed() { forge sealed "$@"; }
attack_garbled() { forge garbled "$@"; }
forge() { tool Forgeries "$cluster/node-5/node.conf" "$@"; }

refused_by_nodes() {
    for node in 1 2 3 4 5; do get "$node" /metrics || true; done |
        awk '/^hawser_(connections_refused_total|frames_rationed_total|frames_rejected_by_sender_total.*sender="5")/ { sum += $NF } END { printf "%.0f\n", sum }'
}
