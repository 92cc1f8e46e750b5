# Administration under load, on 15 processes. They share the machine that five had, so the load is lower.

change_load() {
    use_cluster 15
    schedule
    standard_load main "${rate:-$((CAPACITY / 5))}"
    at 1
}

scenario_no_change() {
    change_load
    report main
}

scenario_rotate_keys() {
    change_load
    local millis
    millis=$(timed hawser keys rotate --all)
    report main "took $millis ms"
}

scenario_move_shards() {
    change_load
    local millis
    millis=$(timed hawser shards move --count $((SHARDS < 600 ? SHARDS / 2 : 300)))
    report main "took $millis ms"
}

# The command returns once every node refuses the key, so its time, with a JVM's start, bounds the delay.
scenario_revoke_credential() {
    change_load
    local id millis
    id=$(hawser credential create skew-0-0 --json | jq -r .id)
    millis=$(timed hawser credential revoke "$id")
    report main "took $millis ms"
}

# A node refuses the removed one once it has applied the order. Metrics may be a second old, so this asks for status.
scenario_remove_node() {
    change_load
    local before ordered applied
    before=$(hawser status --json | jq .directory_version)
    ordered=$(timed hawser node remove 15 --no-wait)
    applied=$(timed await all_past "$before")
    await hawser status --check
    report main "ordered in $ordered ms, seen on all $applied ms later, rebuilt by second $(($(date +%s) - zero))"
    discard_cluster
}

all_past() {
    hawser status --json | jq -e --argjson version "$1" '[.nodes[] | select(.id != 15) | .directory_version > $version] | all'
}
