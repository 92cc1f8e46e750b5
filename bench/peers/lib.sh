# What the rigs of other systems share: their settings, their jars and certificate, and the load.

: "${SHARDS:=4096}" "${TENANTS:=40000}" "${SKEW:=1}" "${MEASURE:=15}" "${WARMUP:=6}" "${FIRST_WARMUP:=15}" "${PORT:=7400}"
password=benchmark

# A packed folder has a copy of the finder.
if [[ -e $bench/find-java ]]; then JAVA_HOME=$("$bench/find-java"); else JAVA_HOME=$("$bench/../dist/src/main/bin/find-java"); fi
export JAVA_HOME PATH=$JAVA_HOME/bin:$PATH
ulimit -n "$(ulimit -Hn)"

are_rates() { [[ "$* " =~ ^([1-9][0-9]*\ )+$ ]]; }

# Enters a new folder, $work. On exit it is deleted, and this script's servers are killed.
open_workspace() {
    work=$(mktemp -d "${TMPDIR:-/tmp}/hawser-bench.XXXXXX")
    cd "$work"
    trap close_workspace EXIT
    trap 'exit 130' INT TERM
}

close_workspace() {
    (($? == 0)) || tail -n 8 ./*.log >&2 || true
    # The data is about to go, so there is nothing for a clean shutdown to save.
    { jobs -p | xargs -r kill -KILL && wait; } 2>/dev/null || true
    rm -rf "$work"
}

# pack PEER FOLDER HOSTS SOURCE...: fills FOLDER with the peer's jars in lib, the load in classes, and tls.p12.
pack() (
    local peer=$1 hosts=$3 sources=("${@:4}") hawser=$bench/../.cache/builds/current/lib
    cd "$2"
    fail() { cat pack.log >&2 && exit 1; }
    mvn -B -q -f "$bench/peers/$peer-pom.xml" org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies \
        -DoutputDirectory="$PWD/lib" >pack.log 2>&1 || fail

    # Only what the load needs: Hawser's Netty must not mix with the peer's.
    "$bench/../hawser" --version >/dev/null
    mkdir classes
    for jar in hawser hawser-lab HdrHistogram; do
        (cd classes && jar -xf "$hawser/$jar.jar" dev/hawser picocli com/fasterxml org/HdrHistogram)
    done
    javac -proc:none -d classes -cp 'classes:lib/*' "${sources[@]/#/$bench/peers/}"

    # One self-signed certificate is every party's identity and its only trusted root.
    keytool -genkeypair -keystore tls.p12 -storepass "$password" -keyalg EC -groupname secp256r1 -dname CN=bench \
        -ext "san=$(tr , '\n' <<<"$hosts" | sed -E 's/^[0-9.]+$/ip:&/; t; s/^/dns:/' | paste -sd,)" >pack.log 2>&1 || fail
    rm pack.log
)

# load FOLDER JVM_OPTION... CLASS ARGUMENT...: runs a peer's load, which PeerLoad in lab describes, from a packed folder.
load() {
    java -XX:+UseZGC "-Xms${LOAD_HEAP_GB:-6}g" -XX:+AlwaysPreTouch -cp "$1/classes:$1/lib/*" "${@:2}" --shards "$SHARDS" \
        --tenants "$TENANTS" --skew "$SKEW" --seconds "$MEASURE" --warmup "$WARMUP" --first-warmup "$FIRST_WARMUP"
}
