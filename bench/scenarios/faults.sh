# Half of capacity, while something goes wrong. The victim is always node 5.

half_load() {
    use_cluster
    schedule
    standard_load main "${rate:-$half}"
}

scenario_kill() {
    half_load
    at 3
    kill_node 5
    report main
    start_node 5
    await hawser status --check
}

# The node wakes within the measured time, so its return counts too.
scenario_freeze() {
    half_load
    at 3
    kill -STOP "$(pid_of 5)"
    at 8
    kill -CONT "$(pid_of 5)"
    report main
}

# Node 5 runs for 50 ms in every 100. It leads a fifth of the shards, and follows the rest.
scenario_slow_node() {
    half_load
    local pid
    pid=$(pid_of 5)
    at 0
    while (($(date +%s) < zero + MEASURE)); do
        kill -STOP "$pid" && sleep 0.05
        kill -CONT "$pid" && sleep 0.05
    done
    report main "leads $(metric 5 hawser_replicas_leading)"
}

# Node 5 comes back with an empty disk, and copies everything that the cluster holds.
scenario_catching_up() {
    use_cluster
    kill_node 5
    rm -rf "$cluster/node-5/data"
    schedule
    standard_load main "${rate:-$half}"
    at 0
    local began held
    began=$(now_ms) held=$(metric 1 hawser_bytes_stored_total)
    start_node 5
    await get 5 /readyz
    report main "ready after $(($(now_ms) - began)) ms, $((held / 1000000)) MB behind"
}

# Two readers go through an old tenant's whole feed again and again, with the data out of the page cache.
scenario_cold_scans() {
    use_cluster
    old_tenant scanned 64 1000
    schedule
    standard_load main "${rate:-$half}"
    at 0
    local readers=() reader
    for reader in 1 2; do
        while (($(date +%s) < zero + MEASURE)); do
            evict_data
            hawser read scanned-0 --raw
        done | wc -c >"$work/scanned-$reader" &
        readers+=($!)
    done
    wait "${readers[@]}"
    report main "scanned $((($(<"$work/scanned-1") + $(<"$work/scanned-2")) / 1000 / ($(now_ms) - zero * 1000))) MB/s"
}

# Strangers connect to the peer ports and send noise. A node hangs up on each, so the rate counts connections.
scenario_garbage() {
    half_load
    at -2
    local sent refused=0 node
    sent=$("$(jdk)/bin/java" "$bench/Garbage.java" "$half" $((MEASURE + 2)) $(jq -r '.nodes[].peer' "$cluster/cluster.json"))
    for node in 1 2 3 4 5; do refused=$((refused + $(metric "$node" hawser_connections_refused_total))); done
    report main "garbage $sent, counted as refused $refused"
}

jdk() { "$bench/../dist/src/main/bin/find-java"; }
