# What copying history costs, on an otherwise idle cluster. Harbor Row's nodes have SHARDS=35.

# Node 5 sleeps through a load at RATE and then catches up, three times, so that the later copies run compiled code.
# Then it copies everything into an empty folder, from the start of its JVM.
scenario_copy_cost() {
    new_cluster 5
    local round held
    for round in 1 2 3; do
        held=$(stored_by 5)
        kill -STOP "$(pid_of 5)"
        fill "${rate:-$half}" "$MEASURE" --tenant-set "skew-$SKEW" --tenants "$TENANTS" --skew "$SKEW" --reads 0 --bytes "$BYTES"
        time_copy "behind-$round" "$held" "$(cpu_ms 5)" kill -CONT "$(pid_of 5)"
    done
    kill_node 5
    rm -rf "$cluster/node-5/data"
    time_copy empty "0 0" 0 start_node 5
}

# stored_by NODE: entries, then bytes.
stored_by() { echo "$(metric "$1" hawser_entries_stored_total) $(metric "$1" hawser_bytes_stored_total)"; }

# cpu_ms NODE...: their sum.
cpu_ms() {
    local node
    for node; do cat "/proc/$(pid_of "$node")/stat"; done |
        awk -v hertz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%.0f\n", sum * 1000 / hertz }'
}

holds_entries() { (($(metric 5 hawser_entries_stored_total) >= $1)); }
is_level() { holds_entries "$1" && get 5 /readyz; }

# time_copy LABEL HELD RECEIVER_CPU COMMAND...: the command sets node 5 going. The CPU includes the next two seconds,
# in which the index files are finished. The "net" leaves out what the five nodes use in as long a time at rest. The
# "flowing" rate leaves out the first tenth of the entries, and so the start and the dialling.
time_copy() {
    sleep 3
    evict_data
    local goal senders receiver began flowing early ended rest
    goal=$(metric 1 hawser_entries_stored_total)
    senders=$(cpu_ms 1 2 3 4)
    began=$(now_ms)
    "${@:4}"
    await holds_entries $((${2% *} + (goal - ${2% *}) / 10))
    early=$(metric 5 hawser_bytes_stored_total)
    flowing=$(now_ms)
    await is_level "$goal"
    ended=$(now_ms)
    sleep 2
    senders=$(($(cpu_ms 1 2 3 4) - senders))
    receiver=$(($(cpu_ms 5) - $3))
    sleep 5
    rest=$(cpu_ms 1 2 3 4 5)
    sleep 4
    rest=$(($(cpu_ms 1 2 3 4 5) - rest))
    echo "$2 $(stored_by 5) $senders $receiver $((ended - began)) $early $((ended - flowing)) $rest" | awk -v name="$name/$1" '{
        entries = $3 - $1
        printf "%s %.1f us an entry (senders %.1f, receiver %.1f; net %.1f), %.0f MB/s (flowing %.0f; %d entries in %d ms)\n",
            name, 1000 * ($5 + $6) / entries, 1000 * $5 / entries, 1000 * $6 / entries,
            1000 * ($5 + $6 - $10 * ($7 + 2000) / 4000) / entries, ($4 - $2) / 1000 / $7, ($4 - $8) / 1000 / $9, entries, $7 }'
}
