package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HardenedHostIT {
    @TempDir
    Path dir;

    @Test
    void moreConnectionsThanTheNodeMayOpenFilesLeaveItServing() throws Exception {
        Installed hawser = Installed.in(dir);
        try (var _ = hawser.clusterUp(1, 1)) {
            hawser.run("tenant", "create", "acme").ok();
            hawser.run("cluster", "down", "--dir", "cluster").ok();
            hawser.shell("""
                    (ulimit -n 400; exec hawser node run --config cluster/node-1/node.conf >log 2>&1) &
                    node=$!
                    trap 'kill -9 $node; cat log >&2' EXIT
                    until grep -qs listening log; do kill -0 $node; sleep 0.1; done
                    port=$(sed -n 's|.*https://.*:||p' log) bash -ec '
                        for i in {1..600}; do exec {each}<>/dev/tcp/127.0.0.1/$port; done
                        echo 1 | hawser append acme s --timeout 30'
                    """, new byte[0]).ok();
        }
    }

    /** Nothing can be run from a temporary folder that cannot be written, and to stage that takes no privilege. */
    @Test
    void itWorksInAnyEnvironmentAndLeavesNothingForOthersToRead() throws Exception {
        Installed hawser = new Installed(dir, Map.of("HAWSER_PROFILE", "cluster/admin.profile",
                "HAWSER_JAVA_OPTS", "-Djava.io.tmpdir=/proc", "JAVA_TOOL_OPTIONS", "-XX:+UseZGC",
                "JDK_JAVA_OPTIONS", "--no-such-option", "_JAVA_OPTIONS", "-Xmx1m", "CLASSPATH", "/nowhere"));
        try (var _ = hawser.clusterUp(1, 1)) {
            Installed.Result result = hawser.shell("""
                    umask 000
                    launcher=$(command -v hawser)
                    PATH=/nowhere "$launcher" tenant create acme > /dev/null
                    echo '{"owed": 7}' | LC_ALL= LANG=xx_XX.UTF-8 hawser append acme für > /dev/null
                    hawser read acme für --raw
                    touch old.receipt
                    hawser receipt acme für 1 --out old.receipt > /dev/null
                    hawser receipt acme für 1 --out new.receipt > /dev/null
                    hawser export acme --out acme.export > /dev/null
                    find . -mindepth 1 -perm /077 ! -name '*.pem' ! -name '*.root' ! -name '*.pid'
                    """, new byte[0]).ok();

            assertEquals("", result.err());
            assertEquals("{\"owed\": 7}", result.out().strip());

            // Volumes are compressed by a native library.
            hawser.run("archive", "set", dir.resolve("vault").toString()).ok();
            hawser.run("archive", "flush", "--timeout", "60").ok();
        }
    }

    /** Netty warns of this setting as it does of a machine with no hardware address. */
    @Test
    void aLibrarysWarningIsNotAmongACommandsErrors() throws Exception {
        try (var _ = Installed.in(dir).clusterUp(1, 1)) {
            assertEquals("", new Installed(dir, Map.of("HAWSER_PROFILE", "cluster/admin.profile", "HAWSER_JAVA_OPTS",
                    "-Dio.netty.machineId=none")).run("status").ok().err());
        }
    }
}
