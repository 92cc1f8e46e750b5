package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.cli.support.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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
            putBack(cluster, all);

            cluster.start(1, 2);
            assertEquals(2, cluster.run("node vouch --accept-loss 1 --old-keys").exit());
            cluster.refused(PUT_BACK + " --old-keys", "start node 3 first");
            cluster.start(3);
            cluster.await("all answer", () -> cluster.run(PUT_BACK + " --old-keys --dry-run").exit() == 0);
            cluster.refused(PUT_BACK, "shows a retired key");

            cluster.ok(PUT_BACK + " --old-keys");
            cluster.ok("trust refresh " + service);
            assertEquals("7", cluster.run(service, new byte[0], "read acme account --raw").out());
            cluster.ok("tenant create globex");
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
