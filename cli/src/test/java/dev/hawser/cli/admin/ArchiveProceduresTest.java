package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.cli.admin.OperatedCluster.Ran;
import dev.hawser.cli.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive's procedures in the operating manual, step by step. */
@ExtendWith(ShortWaits.class)
@Timeout(240)
class ArchiveProceduresTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anArchiveIsSetMovedAndRestoredFrom(boolean oneIsDown) throws Exception {
        Path first = dir.resolve("first");
        Path second = dir.resolve("second");
        Path receipt = dir.resolve("last.receipt");
        int base = Ports.freeBase(3);
        Path bundles = dir.resolve("bundles");
        try (var cluster = new OperatedCluster(dir.resolve("old"), 3, 2, Map.of())) {
            cluster.ok("tenant create acme --shards 2");
            append(cluster, '1');
            if (oneIsDown) {
                cluster.stop(1);
            }
            cluster.ok("archive set " + first);
            cluster.ok("archive flush --timeout 60");
            assertEquals(0, cluster.ok("archive status --json").json().get("lag_bytes").asLong());

            cluster.refused("archive set " + second, "copy");
            copy(first, second);
            append(cluster, '2');
            cluster.ok("archive flush --timeout 60");
            cluster.ok("archive set " + second);
            copy(first, second);
            append(cluster, '3');
            cluster.ok("receipt acme account 3 --out " + receipt);
            cluster.ok("archive flush --timeout 60");
            cluster.ok("archive verify --expect " + receipt);

            cluster.stop(oneIsDown ? new int[]{2, 3} : new int[]{1, 2, 3});
            Path inventory = Files.writeString(dir.resolve("machines.csv"), IntStream.range(0, 3)
                    .mapToObj(n -> "127.0.0.1,zone-" + n + "," + (base + n * Ports.PER_NODE) + "\n")
                    .collect(Collectors.joining("", "host,zone,port\n", "")));
            cluster.ok("cluster restore --accept-loss --archive " + second + " --expect " + receipt + " --inventory "
                    + inventory + " --set memory=32MiB --out " + bundles);
        }
        try (var restored = new OperatedCluster(bundles, 3, 0)) {
            restored.start(5, 6);
            if (oneIsDown) {
                restored.awaitSaying("`hawser node vouch 5 6`");
                restored.ok("node vouch 5 6");
            } else {
                restored.start(4);
            }
            restored.await("it serves", () -> restored.run("read acme account --raw").out().equals("123"));
            append(restored, '4');
            restored.ok("archive flush --timeout 60");
            if (oneIsDown) {
                restored.start(4);
            }
            restored.awaitSaying("is healthy");
            restored.await("node 4 has it all",
                    () -> restored.run("read acme account --raw --node 4").out().equals("1234"));
            restored.ok("archive verify");
        }
    }

    private static void append(OperatedCluster cluster, char digit) {
        Ran appended = cluster.run(cluster.profile, new byte[]{(byte) digit}, "append acme account");
        assertEquals(0, appended.exit(), appended::toString);
    }

    /** Adds what the other place lacks, as {@code rclone copy} does. */
    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path copy = to.resolve(from.relativize(file));
                if (!Files.exists(copy)) {
                    Files.createDirectories(copy.getParent());
                    Files.copy(file, copy);
                }
            }
        }
    }
}
