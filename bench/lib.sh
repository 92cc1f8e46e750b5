# What the scenarios share: a throwaway cluster, loads with a known start, and the line that reports one.
# A scenario sees its own $name, and the $rate that followed it on the command line, if any.

: "${CAPACITY:=100000}" "${SHARDS:=4096}" "${TENANTS:=40000}" "${SKEW:=0}" "${READS:=1}" "${BYTES:=2048}"
: "${MEASURE:=15}" "${WARMUP:=6}" "${SETUP:=4}" "${DISK_GB:=25}" "${PORT:=7400}"
half=$((CAPACITY / 2))
running=

hawser() { "$bench/../hawser" "$@"; }
now_ms() { date +%s%3N; }

open_workspace() {
    command -v jq >/dev/null || { echo "bench: install jq" >&2 && exit 1; }
    work=$(mktemp -d "${TMPDIR:-/tmp}/hawser-bench.XXXXXX")
    cluster=$work/cluster
    export HAWSER_PROFILE=$cluster/admin.profile
    trap 'stop_scenario; discard_cluster; rm -rf "$work"' EXIT
    trap 'exit 130' INT TERM
}

stop_scenario() { [[ -z $running ]] || kill -- "-$running" 2>/dev/null || true; }

discard_cluster() {
    [[ -e $cluster/cluster.json ]] || return 0
    hawser cluster down --dir "$cluster" >/dev/null
    rm -rf "$cluster"
}

# new_cluster NODES: with the standard tenants, as the sets "skew-0" and "skew-1", and with its JVMs warm.
new_cluster() {
    discard_cluster
    hawser cluster up --dir "$cluster" --nodes "$1" --shards "$SHARDS" --base-port "$PORT" >/dev/null
    hawser bench prepare skew-0 --tenants "$TENANTS" --skew 0 >/dev/null
    hawser bench prepare skew-1 --tenants "$TENANTS" --skew 1 >/dev/null
    fill $((CAPACITY / $1)) "$MEASURE" --tenant-set "skew-$SKEW" --tenants "$TENANTS" --skew "$SKEW"
}

# use_cluster [NODES]: the last scenario's, if it has that size and is healthy, and its data is within DISK_GB.
use_cluster() {
    local nodes=${1:-5}
    if [[ ! -e $cluster/cluster.json ]] || (($(jq '.nodes | length' "$cluster/cluster.json") != nodes)) ||
        (($(megabytes "$cluster") > DISK_GB * 1000)) || ! hawser status --check >/dev/null; then
        new_cluster "$nodes"
    fi
}

megabytes() { du -sB MB "$1" | cut -dM -f1; }
pid_of() { cat "$cluster/node-$1/node.pid"; }
start_node() { hawser cluster start --dir "$cluster" "$1" >/dev/null; }

kill_node() {
    local pid
    pid=$(pid_of "$1")
    kill -KILL "$pid"
    while [[ $(ps -o state= -p "$pid") == [^Z]* ]]; do sleep 0.02; done
}

# get NODE PATH
get() {
    curl -fs --max-time 5 --cacert "$cluster/ca.pem" "https://127.0.0.1:$((PORT + 3 * $1 - 1))$2" \
        -H "Authorization: Bearer $(sed -n 's/^key = //p' "$HAWSER_PROFILE")"
}

# metric NODE NAME: summed over its labels.
metric() { get "$1" /metrics | awk -v name="$2" '$1 ~ "^" name "($|[{])" { sum += $NF } END { printf "%.0f\n", sum }'; }

# await COMMAND...: repeats it until it succeeds, for at most two minutes.
await() {
    local deadline=$((SECONDS + 120))
    until "$@" >/dev/null 2>&1; do
        ((SECONDS < deadline)) || { echo "bench: gave up waiting for: $*" >&2 && return 1; }
        sleep 0.1
    done
}

# timed COMMAND...: prints its milliseconds instead of its output.
timed() {
    local began
    began=$(now_ms)
    "$@" >/dev/null || return
    echo $(($(now_ms) - began))
}

# fill RATE SECONDS FLAGS...: writes data, and measures nothing.
fill() { hawser bench --rate "$1" --seconds "$2" --warmup 0 "${@:3}" >/dev/null; }

# Fixes the second, $zero, at which the next loads end their warm-up, so that faults can be timed against it.
schedule() { zero=$(($(date +%s) + SETUP + WARMUP)); }

# at SECONDS: sleeps until that long after $zero.
at() {
    local left=$(((zero + $1) * 1000 - $(now_ms)))
    ((left <= 0)) || sleep "${left}e-3"
}

# load REPORT RATE FLAGS...: starts a load in the background, as scheduled.
load() {
    hawser bench --json --timeline --rate "$2" --start-at $((zero - WARMUP)) --warmup "$WARMUP" --seconds "$MEASURE" \
        --reads "$READS" "${@:3}" >"$work/$1.json" &
    echo "$2" >"$work/$1.rate"
    loads+=($!)
}

# standard_load REPORT RATE FLAGS...
standard_load() { load "$@" --bytes "$BYTES" --tenant-set "skew-$SKEW" --tenants "$TENANTS" --skew "$SKEW"; }

# Waits for the loads, and fails if one had a wrong answer.
await_loads() {
    local pid
    for pid in "${loads[@]}"; do
        wait "$pid" || { jq -r '.wrong_examples[:3][]' "$work"/*.json >&2 && return 1; }
    done
    loads=()
}

# report REPORT [NOTE]
report() {
    await_loads
    local label=$name
    [[ $1 == main ]] || label+=/$1
    jq -r --arg name "$label" --arg rate "$(<"$work/$1.rate")" --arg note "${2:-}" -f "$bench/line.jq" "$work/$1.json"
}

# tool NAME ARGUMENTS...: runs that class of lab/attack.
tool() {
    "$(jdk)/bin/java" --enable-native-access=ALL-UNNAMED -cp "$bench/../.cache/builds/current/lib/*" "dev.hawser.lab.attack.$1" "${@:2}"
}

jdk() { "$bench/../dist/src/main/bin/find-java"; }
