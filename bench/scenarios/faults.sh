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

# Every node's syncs have taken 20 ms longer for three seconds when node 5 is killed.
scenario_kill_on_slow_disks() {
    troubled_load
    at 1
    trouble 20 0 0
    at 4
    kill_node 5
    report main
    under_shim start_node 5
    mend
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

# Node 5 still hears from clients, and nothing passes between it and its peers. Nobody is told.
scenario_cut_off() {
    troubled_load
    at 3
    trouble 0 "$PORT"
    report main
    mend
}

scenario_hung_disk() {
    troubled_load
    at 3
    trouble 600000 0
    report main
    mend
}

# Node 5 runs for 50 ms in every 100, or each of its syncs takes 100 ms longer. It starts out leading a fifth of the
# shards. The "onset" is the first $MEASURE seconds of that, and the main line is the next.
scenario_slow_node() { slowed stutter; }
scenario_slow_disk() { slowed dawdle; }

# The same where node 5 leads nothing from the start.
scenario_slow_follower() { slowed_follower stutter; }
scenario_slow_follower_disk() { slowed_follower dawdle; }

slowed() {
    troubled_cluster
    schedule
    standard_load onset "${rate:-$half}"
    at 0
    "$1" &
    local slowing=$!
    report onset
    schedule
    standard_load main "${rate:-$half}"
    await_loads
    report main "leads $(metric 5 hawser_replicas_leading)"
    kill "$slowing"
    mend
}

slowed_follower() {
    troubled_cluster
    tool Orders demote 5
    await leads_nothing 5
    await is_settled
    schedule
    standard_load main "${rate:-$half}"
    at 0
    "$1" &
    local slowing=$!
    report main
    kill "$slowing"
    mend
    hawser shards rebalance --leaders-only >/dev/null
}

leads_nothing() { (($(metric "$1" hawser_replicas_leading) == 0)); }
is_settled() { hawser status --json | jq -e '[.shards[].moving_to] | all(. == null)'; }

stutter() {
    local pid
    pid=$(pid_of 5)
    while :; do
        kill -STOP "$pid" && sleep 0.05
        kill -CONT "$pid" && sleep 0.05
    done
}

dawdle() {
    trouble 100 0
    exec sleep infinity
}

under_shim() { SHIM_DATA=$(readlink -f "$work") SHIM_CONTROL=$work/trouble LD_PRELOAD=$work/shim.so "$@"; }

# A cluster whose nodes run under the shim that torture uses.
troubled_cluster() {
    [[ -e $work/shim.so ]] ||
        gcc -O1 -shared -fPIC -o "$work/shim.so" "$bench/../lab/src/main/resources/dev/hawser/lab/torture/rig/shim.c" -ldl
    if [[ ! -e $cluster/troubled ]] || (($(megabytes "$cluster") > DISK_GB * 1000)); then
        trouble 0 0 0
        under_shim new_cluster 5
        touch "$cluster/troubled"
    fi
}

troubled_load() {
    troubled_cluster
    schedule
    standard_load main "${rate:-$half}"
}

# trouble MILLIS PORT [PID]
trouble() { perl -e 'print pack "q*", 0, 0, 0, 0, @ARGV' "$1" "$2" "${3:-$(pid_of 5)}" 1<>"$work/trouble"; }

mend() {
    trouble 0 0 0
    kill -CONT "$(pid_of 5)"
    await hawser status --check
    await leads_again 5
}

leads_again() { [[ $name == slow-follower* ]] || (($(metric "$1" hawser_replicas_leading) * 6 > SHARDS)); }

# Node 5 comes back with an empty disk, and copies everything that the cluster holds.
scenario_catching_up() {
    use_cluster
    local began held MEASURE=$((2 * MEASURE)) # Long enough for its shards' leadership to return as well.
    held=$(metric 1 hawser_bytes_stored_total)
    kill_node 5
    rm -rf "$cluster/node-5/data"
    evict_data
    schedule
    standard_load main "${rate:-$half}"
    at 0
    began=$(now_ms)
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
