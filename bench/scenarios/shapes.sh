# Loads of different shapes on a healthy cluster.

# steady DEFAULT_RATE FLAGS...
steady() {
    use_cluster
    schedule
    standard_load main "${rate:-$1}" "${@:2}"
    report main
}

scenario_flat() { SKEW=0 steady "$CAPACITY"; }
scenario_skewed() { SKEW=1 steady "$CAPACITY"; }
scenario_flat_appends() { SKEW=0 READS=0 steady "$CAPACITY"; }
scenario_skewed_appends() { SKEW=1 READS=0 steady "$CAPACITY"; }
scenario_small_events() { BYTES=200 steady "$CAPACITY"; }
scenario_large_events() { BYTES=262144 steady $((half / 128)); }
scenario_batches() { BYTES=400 READS=0 steady "$CAPACITY" --batch 100; }
scenario_atomic() { SKEW=0 READS=0 steady "$CAPACITY" --atomic 2; }
scenario_mixed() { steady "$CAPACITY" --mixed; }
scenario_conditional() { steady "$half" --conditional 1; }
scenario_retries() { steady "$half" --retries 0.5; }
scenario_fresh_reads() { steady "$half" --fresh 1; }

# A new cluster has not yet run its HTTP code, and the load has many connections to open first.
scenario_http() {
    use_cluster
    (($(metric 1 hawser_http_forwarded_total) > 0)) ||
        fill $((CAPACITY / 5)) "$MEASURE" --tenant-set "skew-$SKEW" --tenants "$TENANTS" --skew "$SKEW" --via http
    SETUP=$((SETUP + 6)) steady $((CAPACITY / 3)) --via http
}

scenario_wide_tenant() {
    use_cluster
    schedule
    load main "${rate:-$CAPACITY}" --tenants 1 --streams 100000 --width 256
    report main
}

scenario_hot_stream() {
    use_cluster
    schedule
    load main "${rate:-$((CAPACITY / 10))}" --tenants 1 --streams 1
    standard_load neighbours $((CAPACITY / 10))
    report main
    report neighbours
}

# One tenant offers twice the bytes that the cluster can carry. Its events are large, so that sending them is cheap.
scenario_flooding_tenant() {
    new_cluster 5
    schedule
    READS=0 load main "${rate:-$((CAPACITY / 4))}" --tenants 1 --streams 1000 --width 64 --bytes 16384 --timeout 1
    standard_load neighbours $((CAPACITY / 10))
    report main
    report neighbours
}

scenario_cli_append() {
    use_cluster
    local times=()
    for _ in {1..9}; do times+=("$(timed hawser append skew-0-0 cli <<<'{"cents": 1200}')"); done
    echo "$name least/median/most ms $(printf '%s\n' "${times[@]}" | sort -n | sed -n '1p;5p;9p' | paste -sd/)"
}
