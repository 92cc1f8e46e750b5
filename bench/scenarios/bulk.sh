# How fast data comes back out, on an otherwise idle cluster. Times include the start of the command's JVM.

# old_tenant SET WIDTH STREAMS: makes the tenant SET-0, with ten seconds of half capacity: 1 GB by default.
old_tenant() {
    local shape=(--tenants 1 --width "$2" --streams "$3")
    hawser bench prepare "$1" "${shape[@]}" >/dev/null
    fill "$half" 10 --tenant-set "$1" "${shape[@]}" --reads 0
}

evict_data() { find "$cluster"/node-*/data -type f -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true; }

# speed LABEL BYTES MILLISECONDS
speed() { echo "$name/$1 $(($2 / 1000 / $3)) MB/s ($(($2 / 1000000)) MB in $3 ms)"; }

# read_speed LABEL COMMAND...
read_speed() {
    evict_data
    local began bytes
    began=$(now_ms)
    bytes=$("${@:2}" | wc -c)
    speed "$1" "$bytes" $(($(now_ms) - began))
}

scenario_bulk() {
    new_cluster 5
    local stream millis
    old_tenant long 1 1
    stream=$(hawser read long-0 --limit 1 --json | jq -r '.events[0].stream')
    read_speed scan hawser read --raw long-0 -- "$stream"
    old_tenant wide 64 1000
    read_speed feed hawser read --raw wide-0

    evict_data
    millis=$(timed hawser export wide-0 --out "$work/export")
    speed export "$(stat -c %s "$work/export")" "$millis"
    millis=$(timed hawser verify "$work/export")
    speed verify-export "$(stat -c %s "$work/export")" "$millis"
    rm "$work/export"

    local stored
    stored=$(metric 5 hawser_bytes_stored_total)
    kill_node 5
    evict_data
    millis=$(timed hawser verify --data "$cluster/node-5/data")
    speed verify-data "$stored" "$millis"
    time_catch_up
}

# Node 5 copies whatever the scenarios before this one have written.
scenario_idle_catch_up() {
    use_cluster
    kill_node 5
    time_catch_up
}

time_catch_up() {
    local stored
    stored=$(metric 1 hawser_bytes_stored_total)
    rm -rf "$cluster/node-5/data"
    evict_data
    speed catch-up "$stored" "$(timed start_until_ready 5)"
}

# Moves one long shard to other nodes. Its speed is that of each new member's copy.
scenario_shard_copy() {
    new_cluster 6
    old_tenant long 1 1
    local shard millis
    shard=$(hawser tenant list --json | jq 'select(.tenant == "long-0").shards[0]')
    stored_by_node >"$work/before"
    evict_data
    millis=$(timed hawser shards move --count 1 --first "$shard")
    speed one-shard "$(stored_by_node | paste - "$work/before" | awk '{ printf "%.0f\n", $1 - $2 }' | sort -n | tail -1)" "$millis"
}

stored_by_node() { for node in 1 2 3 4 5 6; do metric "$node" hawser_bytes_stored_total; done; }

start_until_ready() { start_node "$1" && await get "$1" /readyz; }

# Kills a node that holds RESTART_GB, and times its start up to its first read, and up to having caught up.
scenario_restart() {
    new_cluster 5
    while (($(megabytes "$cluster/node-5/data") < ${RESTART_GB:-10} * 1000)); do
        fill "${rate:-$((CAPACITY * 3 / 4))}" 8 --tenant-set skew-0 --tenants "$TENANTS" --skew 0 --reads 0
    done
    time_restart
}

# Over ten million streams, nearly all of one event, and 10 GB a node. Node 5 restarts after the first million and at the end.
scenario_many_streams() {
    new_cluster 5
    local pace=${rate:-40000} millions jdk
    local SETUP=18 # The generator first makes room for every stream that it may draw.
    jdk=$("$bench/../dist/src/main/bin/find-java")
    for millions in 1 5 5; do
        local MEASURE=$((millions * 1000000 / pace - WARMUP + 1))
        schedule
        BYTES=512 standard_load main "$pace" --streams 2500
        await_loads
        "$jdk/bin/jcmd" "$(pid_of 1)" GC.run >/dev/null
        report main "entries $(metric 1 hawser_entries_stored_total) heap $(($(metric 1 hawser_heap_used_bytes) >> 20)) MiB"
        ((millions > 1)) || time_restart
    done
    time_restart
}

time_restart() {
    hawser append skew-0-0 probe <<<'{}' >/dev/null
    local entries began serving
    entries=$(metric 1 hawser_entries_stored_total)
    kill_node 5
    evict_data
    began=$(now_ms)
    start_node 5
    await hawser read skew-0-0 probe --node 5
    serving=$(($(now_ms) - began))
    await get 5 /readyz
    echo "$name $(megabytes "$cluster/node-5/data") MB, $entries entries:" \
        "a read after $serving ms, ready after $(($(now_ms) - began)) ms"
}

# Each feature through each interface, small and large. Its data is in the page cache.
scenario_features() {
    new_cluster 5
    hawser bench features
}
