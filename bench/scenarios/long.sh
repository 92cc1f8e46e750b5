# Runs of minutes, for what ten seconds cannot show.

# by_span SECONDS: the last load's timeline, as the median over each span of its seconds' p50 and p99, and their worst p99.
by_span() {
    jq -r --argjson span "$1" 'def median(f): map(f) | sort | .[length / 2 | floor] * 10 | round / 10;
        .timeline | group_by(.second / $span | floor)[]
        | "  from \(.[0].second) s: append \(median(.append_p50_ms))/\(median(.append_p99_ms))/\(map(.append_p99_ms) | max | round)"
            + " read \(median(.read_p50_ms))/\(median(.read_p99_ms)) missed \(map(.appends_missed + .reads_missed) | add)"' \
        "$work/main.json"
}

# Half of capacity on a cluster with one million streams, and then with ten. Small events at RATE make the streams.
scenario_growing_streams() {
    new_cluster 5
    local pace=${rate:-$CAPACITY} entries left
    for entries in 1000000 10600000; do # One append in twenty draws a stream that exists.
        while left=$((entries - $(metric 1 hawser_entries_stored_total))) && ((left > 0)); do
            fill "$pace" $((left / pace + 2)) --tenant-set skew-0 --tenants "$TENANTS" --skew 0 --streams 2500 --bytes 64 --reads 0
        done
        schedule
        standard_load main "$half"
        report main "entries $(metric 1 hawser_entries_stored_total)"
    done
}

# Spends the disk's burst with fio, and then holds the rate for two minutes. Without a rate, it asks for 85% of what fio
# wrote in its last 10 s, at 13.4 KB an append. Deleting fio's files any sooner could give a virtual disk its burst back.
scenario_sustained() {
    new_cluster 5
    local carried
    mkdir "$cluster/fio"
    carried=$(fio --name=disk --directory="$cluster/fio" --numjobs=5 --size=12g --fallocate=none --time_based \
        --ramp_time=18 --runtime=10 --rw=write --bs=256k --direct=1 --fdatasync=1 --group_reporting --output-format=json |
        jq '.jobs[0].write.bw_bytes')
    local MEASURE=120 asked=$((carried * 85 / 100 / 13400))
    schedule
    standard_load main "${rate:-$((asked < CAPACITY ? asked : CAPACITY))}"
    report main "disk $((carried / 1000000)) MB/s"
    by_span 20
    discard_cluster
}
