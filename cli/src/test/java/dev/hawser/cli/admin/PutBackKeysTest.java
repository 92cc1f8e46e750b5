package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.Reply;
import dev.hawser.cli.support.Folders;
import dev.hawser.directory.Protections;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Whole machines go back to before rotations of their keys. */
@ExtendWith(ShortWaits.class)
@Timeout(300)
class PutBackKeysTest {
    private static final String PUT_BACK = "node vouch --accept-loss --put-back";

    @TempDir
    Path dir;

    @Test
    void oneCommandRecoversThemAndNoProfileIsEdited() throws Exception {
        try (var cluster = new OperatedCluster(dir.resolve("cluster"), 3, 1, Map.of())) {
            int[] all = {1, 2, 3};
            cluster.ok("tenant create acme");
            assertEquals(0, cluster.run(cluster.profile, new byte[]{'7'}, "append acme account").exit());
            copy(cluster, all);
            cluster.ok("keys rotate --all");
            cluster.ok("keys rotate --node 2");
            Path service = Files.copy(cluster.profile, dir.resolve("service.profile"));
            Files.copy(cluster.bundle(3).resolve("fingerprint"), dir.resolve("third-before"));
            putBack(cluster, all);

            cluster.start(1, 2);
            assertEquals(2, cluster.run("node vouch --accept-loss 1 --old-keys").exit());
            cluster.refused(PUT_BACK + " --old-keys", "start node 3 first");
            cluster.start(3);
            cluster.await("all answer", () -> cluster.run(PUT_BACK + " --old-keys --dry-run").exit() == 0);
            cluster.refused(PUT_BACK, "shows a retired key");

            Path others = Files.writeString(dir.resolve("others"),
                    Files.readString(cluster.bundle(1).resolve("fingerprint"))
                            + Files.readString(cluster.bundle(2).resolve("fingerprint"))
                            + Files.readString(dir.resolve("third-before")));
            cluster.refused(PUT_BACK + " --old-keys --fingerprints " + others, "node 3 does not have the fingerprint");
            cluster.ok(PUT_BACK + " --old-keys");
            cluster.ok("trust refresh " + service);
            assertEquals("7", cluster.run(service, new byte[0], "read acme account --raw").out());
            cluster.ok("tenant create globex");
        }
    }

    /** As with {@code --fingerprints <(ssh ...)}. */
    @Test
    void theFingerprintsMayComeFromAPipe() throws Exception {
        try (var cluster = new OperatedCluster(dir.resolve("cluster"), 3, 1, Map.of())) {
            copy(cluster, 1, 2, 3);
            cluster.ok("keys rotate --all");
            putBack(cluster, 1, 2, 3);
            cluster.start(1, 2, 3);
            cluster.await("all answer", () -> cluster.run(PUT_BACK + " --old-keys --dry-run").exit() == 0);
            Process writer = new ProcessBuilder("sh", "-c",
                    "mkfifo lines; cat cluster/node-*/fingerprint >lines; while :; do : >lines; done")
                    .directory(dir.toFile()).start();
            try {
                cluster.await("the pipe is made", () -> Files.exists(dir.resolve("lines")));
                cluster.ok(PUT_BACK + " --old-keys --fingerprints " + dir.resolve("lines"));
            } finally {
                writer.destroy();
            }
        }
    }

    @Test
    void theRotationsDoNotWaitForANodeThatIsGone() throws Exception {
        try (var cluster = new OperatedCluster(dir.resolve("cluster"), 3, 1, Map.of())) {
            copy(cluster, 1, 2, 3);
            cluster.ok("keys rotate --all");
            putBack(cluster, 1, 2, 3);
            cluster.start(2, 3);

            recoverWithout(cluster, 1);
            cluster.ok("tenant create acme");
        }
    }

    @Test
    void theIdOfAForgottenNodeWithARetiredKeyIsNotUsedAgain() throws Exception {
        try (var cluster = new OperatedCluster(dir.resolve("cluster"), 3, 1, Map.of())) {
            String add = "node add --json --host 127.0.0.1 --zone z4 --port " + cluster.sparePort + " --out ";
            copy(cluster, 1, 2, 3);
            cluster.ok(add + cluster.bundle(4));
            cluster.start(4);
            cluster.awaitAtRest();
            cluster.ok("keys rotate --all");
            Path service = Files.copy(cluster.profile, dir.resolve("service.profile"));
            cluster.stop(4);
            putBack(cluster, 1, 2, 3);
            cluster.start(1, 2, 3);

            recoverWithout(cluster, 4);
            cluster.ok("keys rotate --node 1");
            assertEquals(5, cluster.ok(add + cluster.bundle(5)).json().get("node").asInt());
            cluster.ok("trust refresh " + service);
        }
    }

    @Test
    void theArchivesHoldsAndRevocationsAreKept() throws Exception {
        try (var cluster = new OperatedCluster(dir.resolve("cluster"), 3, 2, Map.of())) {
            Path leaked = dir.resolve("leaked.profile");
            cluster.ok("archive set " + dir.resolve("archive"));
            cluster.ok("tenant create held");
            cluster.ok("tenant create quiet");
            String id = cluster.ok("credential create quiet --json --out " + leaked).json().get("id").asText();
            cluster.ok("archive flush");
            copy(cluster, 1, 2, 3);
            cluster.ok("credential revoke " + id);
            cluster.ok("hold add held");
            putBack(cluster, 1, 2, 3);
            cluster.start(1, 2, 3);
            cluster.awaitSaying("--put-back");
            // Its shard has lost nothing, and waits only because the archive has later orders.
            assertNotEquals(0, cluster.run(leaked, new byte[0], "read quiet account --json").exit());
            assertEquals(0, cluster.run("status --json").json().get("shards").get(1).get("leader").asInt());
            assertFalse(cluster.running(1).engine().isCurrent());

            // As if the command were interrupted once the directory is recovered.
            IntStream.rangeClosed(1, 3).forEach(node -> cluster.replace(node, AdminClient.ORDER,
                    honest -> (credential, call) -> cluster.running(node).engine().directory().openOrder(call.body(), 0)
                            .changes().stream().anyMatch(Protections::isOne)
                                    ? new Reply.Result(new byte[0])
                                    : honest.call(credential, call)));
            assertTrue(cluster.ok(PUT_BACK).err().contains("Kept from the archive"));
            assertTrue(cluster.run(leaked, new byte[0], "read quiet account --json").toString()
                    .contains("unauthenticated"));
            cluster.refused("stream erase held account --yes", "there is a hold");
        }
    }

    private static void recoverWithout(OperatedCluster cluster, int gone) throws Exception {
        String command = PUT_BACK + " --old-keys --gone " + gone;
        cluster.await("the others answer", () -> cluster.run(command + " --dry-run").exit() == 0);
        cluster.ok(command);
    }

    private void copy(OperatedCluster cluster, int... nodes) throws Exception {
        cluster.awaitAtRest();
        cluster.stop(nodes);
        for (int node : nodes) {
            assertEquals(0, new ProcessBuilder("cp", "-a", cluster.bundle(node).toString(),
                    dir.resolve("copy-" + node).toString()).start().waitFor());
        }
        cluster.start(nodes);
        cluster.awaitAtRest();
    }

    private void putBack(OperatedCluster cluster, int... nodes) throws Exception {
        cluster.stop(nodes);
        for (int node : nodes) {
            Folders.delete(cluster.bundle(node));
            Files.move(dir.resolve("copy-" + node), cluster.bundle(node));
        }
    }
}
