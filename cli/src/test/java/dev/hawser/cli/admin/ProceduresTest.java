package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.cli.admin.OperatedCluster.Ran;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.directory.Build;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Procedures of the operating manual, step by step, in cases that the tests of single commands do not reach. */
@ExtendWith(ShortWaits.class)
class ProceduresTest {
    @TempDir
    Path dir;

    @Test
    void aClusterOfThreeIsHealthyAfterEachWayOfReplacingANode() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 2, Map.of()); var _ = new Traffic(cluster)) {
            cluster.stop(2);
            cluster.emptyDisk(2);
            cluster.start(2);
            cluster.await("node 2 counts again", () -> cluster.run("node safe-to-stop 3").exit() == 0);

            String address = cluster.node(3).get("address").asText();
            cluster.stop(3);
            cluster.ok("node remove 3");
            cluster.refused("status --check", "2 members instead of");
            add(cluster, 4, cluster.sparePort);
            cluster.awaitSaying("is healthy");

            add(cluster, 5, Integer.parseInt(address.substring(address.indexOf(':') + 1)) - 1);
            cluster.ok("node drain 4");
            cluster.ok("node remove 4");
            cluster.awaitSaying("is healthy");
        }
    }

    @Test
    void theLogTellsOfStartsElectionsMovesAndKeys() throws Exception {
        PrintStream usual = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try (var cluster = new OperatedCluster(dir, 3, 6, Map.of())) {
            cluster.ok("keys rotate --node 2");
            cluster.stop(1);
            cluster.await("an election is logged",
                    () -> log.toString(StandardCharsets.UTF_8).contains("node 1 is down"));
            cluster.start(1);
            cluster.ok("node drain 3");
            for (String line : List.of("node 1: starting at level " + Build.CURRENT.newestLevel(), "MiB of disk free",
                    "node 2: now using key 2",
                    "began an election", "moving out", "node 3: holds 0 replicas")) {
                cluster.await(line, () -> log.toString(StandardCharsets.UTF_8).contains(line));
            }
        } finally {
            System.setErr(usual);
        }
    }

    @Test
    void nodesAreAddedDrainedAndRemovedWhileAnotherIsDown() throws Exception {
        try (var cluster = new OperatedCluster(dir, 6, 6, Map.of()); var _ = new Traffic(cluster)) {
            cluster.stop(1);
            add(cluster, 7, cluster.sparePort);
            cluster.ok("node drain 2 --timeout 60");
            cluster.ok("node restore 2");
            cluster.ok("node remove 3 --timeout 60");
            cluster.start(1);
            cluster.awaitAtRest();
            cluster.ok("shards rebalance --measure 1");
            cluster.awaitSaying("is healthy");
        }
    }

    @Test
    void aNodeThatWasDownDuringARecoveryRejoinsAndAServiceKeepsItsKey() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            cluster.ok("tenant create acme");
            Path service = dir.resolve("service.profile");
            cluster.ok("credential create acme --out " + service);
            String key = Profile.load(service).key();
            String lastOwn = lastOrder(cluster);
            cluster.stop(3);
            cluster.ok("keys recover --no-wait --after " + lastOwn);
            cluster.start(3);
            cluster.awaitSaying("hawser keys enrol --node 3");
            cluster.ok("keys enrol --node 3");
            cluster.awaitSaying("is healthy");

            Path keyless = dir.resolve("keyless.profile");
            cluster.ok("trust refresh " + service + " " + keyless);
            Profile refreshed = Profile.parse(Files.readString(service).replace("\n", "\r\n"));
            assertEquals(key, refreshed.key());
            assertEquals(Profile.load(cluster.profile).roots(), refreshed.roots());
            assertEquals(1, refreshed.retirements().authorityFloor());
            try (InputStream stored = Files.newInputStream(keyless)) {
                Profile trust = Profile.read(stored);
                assertEquals("", trust.key());
                assertEquals(refreshed.text(), trust.withKey(key).text());
            }
            try (HawserClient client = HawserClient.connect(refreshed)) {
                assertEquals(1, client.append("acme", "s", List.of(Event.json("e", "Noted", "1"))).version());
            }
        }
    }

    @Test
    void copiesOfWholeBundlesTakeOrdersFromTheProfileThatARecoveryKept() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            int[] all = {1, 2, 3};
            backUp(cluster, all);
            cluster.ok("keys recover --no-wait --after " + lastOrder(cluster));
            cluster.ok("keys rotate --authority");
            cluster.stop(all);
            for (int node : all) {
                Files.move(cluster.bundle(node), dir.resolve("lost-" + node));
                Files.move(dir.resolve("copy-" + node), cluster.bundle(node));
            }
            try (Stream<Path> files = Files.list(dir)) {
                List<Path> kept = files.filter(file -> file.toString().endsWith(".retired")).sorted().toList();
                assertEquals(2, kept.size());
                Files.copy(kept.getFirst(), cluster.profile, StandardCopyOption.REPLACE_EXISTING);
            }
            cluster.start(all);
            assertServes(cluster);
        }
    }

    @Test
    void dataFoldersFromBeforeARemovalServeOnceTheOthersAreVouchedFor() throws Exception {
        try (var cluster = new OperatedCluster(dir, 3, 1, Map.of())) {
            int[] all = {1, 2, 3};
            backUp(cluster, all);
            String profile = Files.readString(cluster.profile);
            cluster.ok("node remove 3");
            cluster.await("node 3 has left", () -> cluster.running(3).stopped().isDone());
            cluster.stop(all);
            for (int node : all) {
                cluster.emptyDisk(node);
                Files.move(dir.resolve("copy-" + node + "/data"), cluster.bundle(node).resolve("data"));
                Path trust = cluster.bundle(node).resolve("keys/trust");
                Files.writeString(trust, Files.readString(trust).replaceAll("directory-position.*\n", ""));
            }
            Files.writeString(cluster.profile, profile);
            cluster.start(1, 2);
            assertThrows(IOException.class, () -> cluster.start(3));
            cluster.awaitSaying("`hawser node vouch 1 2`");
            cluster.ok("node vouch 1 2");
            cluster.awaitAtRest();
            cluster.ok("node remove 3");
            assertServes(cluster);
        }
    }

    private static String lastOrder(OperatedCluster cluster) {
        return cluster.ok("audit").out().lines().toList().getLast().strip().split(" ", -1)[0];
    }

    private static void add(OperatedCluster cluster, int node, int port) throws IOException {
        cluster.ok("node add --host 127.0.0.1 --zone zone-3 --port " + port + " --out " + cluster.bundle(node));
        cluster.start(node);
        cluster.ok("shards rebalance --measure 1");
    }

    /** Appends one event, and copies the stopped nodes' bundles. */
    private void backUp(OperatedCluster cluster, int... nodes) throws Exception {
        cluster.ok("tenant create acme");
        Ran appended = cluster.run(cluster.profile, new byte[]{'7'}, "append acme account");
        assertEquals(0, appended.exit(), appended::toString);
        cluster.stop(nodes);
        for (int node : nodes) {
            assertEquals(0, new ProcessBuilder("cp", "-a", cluster.bundle(node).toString(),
                    dir.resolve("copy-" + node).toString()).start().waitFor());
        }
        cluster.start(nodes);
        cluster.awaitAtRest();
    }

    private static void assertServes(OperatedCluster cluster) throws Exception {
        cluster.await("it serves", () -> cluster.run("read acme account --raw").out().equals("7"));
        assertTrue(cluster.ok("tenant create globex").out().contains("globex"));
    }
}
