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

# timed_order ORDER SUBJECT: sets $refused. The tool starts early, so that its JVM's start is not in the measure.
timed_order() {
    use_cluster 15
    schedule
    standard_load main "${rate:-$((CAPACITY / 5))}"
    refused=$(tool Orders "$1" $((zero + 2)) "$2")
}

scenario_revoke_credential() {
    timed_order revoke skew-0-0
    report main "$refused"
}

scenario_remove_node() {
    timed_order remove 15
    await_loads
    await hawser status --check
    report main "$refused"
    discard_cluster
}
