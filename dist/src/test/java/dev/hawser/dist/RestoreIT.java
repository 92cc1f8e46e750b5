package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.testkit.Programs;
import dev.hawser.testkit.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's drill uses a folder and loses nothing. This one uses a real S3 server, and loses an event. */
class RestoreIT {
    @Test
    void whatWasArchivedComesBackAndWhatWasNotIsRefusedForGood(@TempDir Path dir) throws Exception {
        Programs.findOrSkip("curl");
        Installed old = Installed.in(dir);
        Installed restored = new Installed(dir, Map.of("HAWSER_PROFILE", "restored/admin.profile"));
        Files.writeString(dir.resolve("keys"),
                "aws_access_key_id = " + S3Server.KEY_ID + "\naws_secret_access_key = " + S3Server.SECRET + "\n");
        try (S3Server s3 = new S3Server(dir.resolve("s3"))) {
            String store = "--archive s3://vault/hawser --archive-credentials keys --archive-endpoint " + s3.endpoint();
            old.clusterUp(3, 1, store.split(" "));
            String key = old.run("tenant", "create", "acme", "--json").json().get("key").asText();
            String kept = append(old, "kept");
            old.run("archive", "flush").ok();
            String lost = append(old, "lost");
            String cursor = old.run("read", "acme", "--json").json().get("cursor").asText();
            old.killClusters();

            String restore = "cluster restore --accept-loss --dir restored --base-port " + Ports.freeBase(4) + " "
                    + store;
            old.run((restore + " --expect lost.receipt").split(" ")).fails(1, "nothing was restored");
            String report = old.run((restore + " --expect kept.receipt").split(" ")).ok().out();
            assertTrue(report.contains("Review these 2 credentials"), report);

            restored.run("read", "acme", "s", "--token", kept).ok();
            assertEquals(kept, append(restored, "kept"));
            append(restored, "new");
            restored.run("read", "acme", "s", "--token", lost).fails(1, "a restore lost");
            restored.run("read", "acme", "--cursor", cursor).fails(1, "a restore lost");
            assertEquals("new", restored.run("read", "acme", "--cursor", cursor, "--accept-loss", "--json").json()
                    .at("/events/0/id").asText());
            restored.run("verify", "kept.receipt", "--trust", "restored/trust.root").ok();
            restored.run("verify", "lost.receipt", "--trust", "cluster/trust.root").ok();

            List<LocalNode> before = LocalCluster.open(dir.resolve("restored")).nodes();
            Files.writeString(dir.resolve("restored/node-" + before.getLast().id() + "/node.conf"),
                    "repair-grace = 7h\n", StandardOpenOption.APPEND);
            String added = restored.run("node", "add", "--timeout", "60", "--json").json().get("config").asText();
            assertTrue(Files.readString(dir.resolve(added)).contains("repair-grace = 7h"));

            String curl = "curl -s -w %{http_code} --cacert restored/ca.pem -H 'Authorization: Bearer " + key + "' '"
                    + LocalCluster.open(dir.resolve("restored")).nodes().getFirst().http() + "/v1/tenants/acme/";
            for (String gone : new String[]{"streams/s/events?token=" + lost, "feed?cursor=" + cursor}) {
                String reply = restored.shell(curl + gone + "'", new byte[0]).ok().out();
                assertTrue(reply.contains("lost_in_restore") && reply.endsWith("410"), reply);
            }
            String resumed = restored.shell(curl + "feed?accept_loss=true&cursor=" + cursor + "'", new byte[0]).out();
            assertTrue(resumed.endsWith("200"), resumed);

            restored.run("position", "reset", "acme", "g", "--cursor", cursor).ok();
            String next = curl + "groups/g/next' -d '{\"ticket\": null}'";
            assertTrue(restored.shell(next, new byte[0]).out().endsWith("410"));
            restored.shell(curl + "positions/g/reset?accept_loss=true' -f -X POST", new byte[0]).ok();
            assertTrue(restored.shell(next, new byte[0]).out().contains("\"id\":\"new\""));
        } finally {
            old.killClusters();
        }
    }

    /** Returns its token, and saves its receipt under its id. */
    private static String append(Installed hawser, String id) throws IOException, InterruptedException {
        String token = hawser.pipe("1", "append", "acme", "s", "--id", id, "--json").json().get("token").asText();
        Files.deleteIfExists(hawser.dir().resolve(id + ".receipt"));
        hawser.run("receipt", "acme", "s", "--id", id, "--out", id + ".receipt").ok();
        return token;
    }
}
