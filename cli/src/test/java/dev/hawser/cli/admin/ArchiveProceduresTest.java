package dev.hawser.cli.admin;

import static dev.hawser.cli.admin.Vaults.append;
import static dev.hawser.cli.admin.Vaults.archiving;
import static dev.hawser.cli.admin.Vaults.flush;
import static dev.hawser.cli.admin.Vaults.restore;
import static dev.hawser.cli.admin.Vaults.restored;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
        Path bundles = dir.resolve("bundles");
        try (var cluster = new OperatedCluster(dir.resolve("old"), 3, 2, Map.of())) {
            cluster.ok("tenant create acme --shards 2");
            append(cluster, '1');
            if (oneIsDown) {
                cluster.stop(1);
            }
            cluster.ok("archive set " + first);
            flush(cluster);
            assertEquals(0, cluster.ok("archive status --json").json().get("lag_bytes").asLong());

            cluster.refused("archive set " + second, "copy");
            Path mounted = Files.move(first, dir.resolve("mounted"));
            cluster.refused("archive set " + Files.createDirectory(first), "not mounted");
            Files.delete(first);
            Files.move(mounted, first);
            Vaults.copy(first, second);
            append(cluster, '2');
            flush(cluster);
            cluster.ok("archive set " + second);
            Vaults.copy(first, second);
            append(cluster, '3');
            cluster.ok("receipt acme s 3 --out " + receipt);
            flush(cluster);
            cluster.ok("archive verify --expect " + receipt);

            cluster.stop(oneIsDown ? new int[]{2, 3} : new int[]{1, 2, 3});
            cluster.ok(restore(second, bundles, 3) + " --expect " + receipt);
        }
        try (var restored = new OperatedCluster(bundles, 3, 0)) {
            restored.start(5, 6);
            if (oneIsDown) {
                restored.awaitSaying("`hawser node vouch 5 6`");
                restored.ok("node vouch 5 6");
            } else {
                restored.start(4);
            }
            restored.await("it serves", () -> restored.run("read acme s --raw").out().equals("123"));
            append(restored, '4');
            flush(restored);
            if (oneIsDown) {
                Path third = dir.resolve("third");
                Vaults.copy(second, third);
                restored.ok("archive set " + third);
                Vaults.copy(second, third);
                Files.move(second, dir.resolve("given up"));
                restored.start(4);
            }
            restored.awaitSaying("is healthy");
            restored.await("node 4 has it all",
                    () -> restored.run("read acme s --raw --node 4").out().equals("1234"));
            restored.ok("archive verify");
        }
    }

    /** The new place lacks what the old one has gained, until that is copied too. Only a node that saw the move knows the old. */
    @Test
    void whatWasTrimmedDuringAMovesFirstCopyIsReadFromTheOldPlace() throws Exception {
        Path vault = dir.resolve("vault");
        Path next = dir.resolve("next");
        try (var cluster = archiving(dir, 1, Map.of("local-retention", "1MiB"))) {
            cluster.ok("tenant create acme");
            append(cluster, '1');
            flush(cluster);
            Vaults.copy(vault, next);
            append(cluster, '2');
            flush(cluster);
            Vaults.trimPastWhatIsArchived(cluster);
            cluster.ok("archive set " + next);

            String read = "read acme s --from 2 --limit 1 --raw";
            for (int node = 1; node <= 3; node++) {
                assertEquals("2", cluster.ok(read + " --node " + node).out());
            }
            assertEquals(1, cluster.run("archive verify").exit(), "the old place must be kept");

            cluster.stop(1, 2, 3);
            cluster.start(1, 2, 3);
            cluster.awaitAtRest();
            assertEquals("2", cluster.ok(read).out());
            Vaults.copy(vault, next);
            cluster.await("it reads", () -> cluster.run(read).out().equals("2"));
        }
    }

    /** Here the drain waits for its only spare. The command cannot tell that from a wait for a damaged volume. */
    @Test
    void aRunningNodeIsNotRemovedBeforeItsDrainEnds() throws Exception {
        try (var cluster = new OperatedCluster(dir.resolve("old"), 6, 1, Map.of())) {
            cluster.ok("archive set " + dir.resolve("vault"));
            cluster.ok("tenant create acme");
            append(cluster, '1');
            flush(cluster);
            List<Integer> members = cluster.status().at("/shards/0/members").valueStream().map(JsonNode::asInt)
                    .toList();
            int spare = IntStream.rangeClosed(1, 6).filter(node -> !members.contains(node)).findFirst().orElseThrow();
            int drained = members.getFirst();
            cluster.stop(spare);
            cluster.ok("node drain " + drained + " --no-wait");
            cluster.refused("node remove " + drained + " --no-wait", "drain of shard 0 has not ended");

            cluster.start(spare);
            cluster.await("the drain ends", () -> cluster.run("node remove " + drained + " --no-wait").exit() == 0);
        }
    }

    /** A quiet shard's log ends with its last certificate, which the archive never gets. */
    @Test
    void onlyReadersOfLostEventsAreStoppedAndTheirGroupsCanGoOn() throws Exception {
        Path vault = dir.resolve("vault");
        Path export = dir.resolve("quiet.export");
        Path later = dir.resolve("later.export");
        Path bundles = dir.resolve("bundles");
        List<String> cursors = new ArrayList<>();
        try (var cluster = archiving(dir, 4, Map.of())) {
            cluster.ok("tenant create acme --shards 2");
            cluster.ok("tenant create quiet --shards 2");
            assertEquals(0, cluster.run(cluster.profile, new byte[]{'1'}, "append quiet account").exit());
            append(cluster, '1');
            flush(cluster);
            cursors.add(cluster.ok("read quiet --json").json().get("cursor").asText());
            cursors.add(cluster.ok("read quiet --start end --json").json().get("cursor").asText());
            cluster.ok("export quiet --out " + export);

            Path before = dir.resolve("before");
            Vaults.copy(vault, before);
            append(cluster, '2');
            cluster.ok("export acme --out " + later);
            cursors.add(cluster.ok("read acme --json").json().get("cursor").asText());
            cluster.stop(1, 2, 3);

            cluster.ok("archive verify --archive " + before + " --expect " + export);
            cluster.refused("archive verify --archive " + before + " --expect " + later, "ends at entry");
            cluster.ok(restore(before, bundles, 3));
        }
        try (var restored = restored(bundles, 4, 5, 6)) {
            assertEquals(0, restored.run(restored.profile, new byte[]{'2'}, "append quiet account").exit());
            assertEquals("2", restored.ok("read quiet --raw --cursor " + cursors.get(0)).out());
            assertEquals("2", restored.ok("read quiet --raw --cursor " + cursors.get(1)).out());

            append(restored, '3');
            for (String group : List.of("first", "second")) {
                restored.ok("position reset acme " + group + " --cursor " + cursors.get(2));
                restored.refused("read acme --group " + group, "a restore lost");
            }
            restored.ok("position reset acme first --accept-loss");
            assertEquals("3", restored.ok("read acme --raw --group first").out());
            assertEquals("3", restored.ok("read acme --raw --group second --accept-loss").out());
            assertEquals("", restored.ok("read acme --raw --group second --accept-loss").out());
            restored.refused("position reset acme third --accept-loss", "no such position");
        }
    }
}
