package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.StreamAppend;
import dev.hawser.cli.support.Folders;
import dev.hawser.cli.support.Json;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.node.config.Bundle;
import dev.hawser.storage.disk.DataFile;
import dev.hawser.testkit.Programs;
import dev.hawser.testkit.S3Server;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** After a purge, no file of any node and no version of any object has a removed event's id, type, data or metadata. */
@ExtendWith(ShortWaits.class)
@Timeout(600)
class GoneTest {
    private static final String REMOVED = "jane.doe";
    private static final String KEPT = "john.roe";
    private static final Pattern VERSION = Pattern.compile("<Version>.*?</Version>", Pattern.DOTALL);

    @TempDir
    Path dir;
    private int events;

    @Test
    void fromTheNodesAndFromABucketWithVersions() throws Exception {
        Programs.findOrSkip("curl");
        try (S3Server s3 = new S3Server(dir.resolve("s3"));
                var cluster = new OperatedCluster(dir.resolve("old"), 3, 2, Map.of())) {
            String bucket = s3.endpoint() + "/vault";
            curl(bucket, "-X", "PUT");
            curl(bucket + "?versioning=", "-X", "PUT", "-H", "Content-Type: application/xml", "-d",
                    "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>");
            Path keys = Files.writeString(dir.resolve("keys"),
                    "aws_access_key_id = " + S3Server.KEY_ID + "\naws_secret_access_key = " + S3Server.SECRET + "\n");
            for (int node = 1; node <= 3; node++) {
                Files.copy(keys, new Bundle(cluster.bundle(node)).archiveCredentials());
            }
            cluster.ok("archive set s3://vault/hawser --archive-credentials " + keys + " --archive-endpoint "
                    + s3.endpoint());
            writeAndRemove(cluster);
            assertHolds(download(bucket), REMOVED);
            assertHolds(cluster.dir, REMOVED);

            cluster.ok("archive purge --archive-credentials " + keys);
            assertEquals(List.of(), Markers.find(cluster.dir, REMOVED));
            try (Stream<Path> files = Files.list(cluster.bundle(1).resolve("data"))) {
                assertEquals(List.of(),
                        files.filter(file -> !DataFile.isListed(file.getFileName().toString())).toList());
            }
            Path objects = download(bucket);
            assertEquals(List.of(), Markers.find(objects, REMOVED));
            assertHolds(objects, KEPT);
            cluster.ok("stream erase acme log-1 --yes");
            cluster.ok("archive purge --archive-credentials " + keys);
            cluster.stop(1, 2, 3);
            cluster.start(1, 2, 3);
            cluster.awaitAtRest();
            assertEquals("gone", state(cluster, " --archive-credentials " + keys));
            assertAnswers(cluster);
        }
    }

    @Test
    void anOldDiskIsWipedAgainAndDataThatWasSetAsideIsNamed() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            writeAndRemove(cluster);
            Path data = cluster.bundle(3).resolve("data");
            cluster.stop(3);
            Vaults.copy(data, dir.resolve("backup"));
            cluster.start(3);
            cluster.awaitAtRest();
            Path aside = Files.writeString(Files.createDirectory(data.resolve("set-aside")).resolve("shard-0-1f.jsonl"),
                    REMOVED);
            cluster.refused("archive purge", aside.toString());
            assertEquals("hidden", state(cluster));
            Files.delete(aside);
            cluster.ok("archive purge");

            cluster.stop(3);
            Folders.delete(data);
            Files.move(dir.resolve("backup"), data);
            assertHolds(data, REMOVED);
            cluster.start(3);
            cluster.awaitAtRest();
            cluster.await("it is gone again", () -> state(cluster).equals("gone"));
            assertEquals(List.of(), Markers.find(dir, REMOVED));
            assertAnswers(cluster);
        }
    }

    @Test
    void aRestoreCannotEndBeforeThePurge() throws Exception {
        Path vault = dir.resolve("vault");
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            writeAndRemove(cluster);
            Vaults.copy(vault, dir.resolve("earlier"));
            cluster.ok("archive purge");
        }
        // A store that hides all that it has been given since, and no longer has what the purge deleted.
        for (Path file : Vaults.files(dir.resolve("earlier"))) {
            if (!Files.exists(vault.resolve(dir.resolve("earlier").relativize(file)))) {
                Files.delete(file);
            }
        }
        try (var stopped = new OperatedCluster(dir.resolve("old"), 3, 0)) {
            stopped.refused(Vaults.restore(dir.resolve("earlier"), dir.resolve("new"), 3) + " --quick",
                    "nothing was restored");
            stopped.ok(Vaults.restore(vault, dir.resolve("new"), 3));
        }
        try (var cluster = Vaults.restored(dir.resolve("new"), 4, 5, 6)) {
            assertAnswers(cluster);
            assertEquals("gone", state(cluster));
            assertEquals(List.of(), Markers.find(dir, REMOVED));
        }
    }

    @Test
    void foldersFromBeforeThePurgeCannotBePutBackButLaterOnesCan() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            writeAndRemove(cluster);
            copyFolders(cluster, "before");
            cluster.ok("archive purge");
            copyFolders(cluster, "after");
            cluster.ok("archive purge");
            putBack(cluster, "before");
            cluster.refused("node vouch --accept-loss --put-back --timeout 30",
                    "nothing was recovered, since the copies of shard 0");
            cluster.refused("node vouch --accept-loss --put-back --without-archive --timeout 30",
                    "nothing was recovered, since the copies of shard 0");
            putBack(cluster, "after");
            cluster.ok("node vouch --accept-loss --put-back");
            assertAnswers(cluster);
            assertEquals(List.of(), Markers.find(dir, REMOVED));
        }
    }

    @Test
    void aLostHistoryStaysWhileATenantInItHasAHold() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            for (String tenant : List.of("held", "quiet")) {
                cluster.ok("tenant create " + tenant);
                cluster.ok("hold add " + tenant);
            }
            writeAndRemove(cluster);
            copyFolders(cluster, "before");
            try (HawserClient client = HawserClient.connect(Profile.load(cluster.profile))) {
                client.append("held", "s", List.of(event("evidence-in-court")));
            }
            Vaults.flush(cluster);
            putBack(cluster, "before");
            cluster.ok("node vouch --accept-loss --put-back");

            cluster.refused("archive purge --drop-lost-history", "there is a hold on tenant held");
            assertHolds(dir.resolve("vault"), "evidence-in-court");
            cluster.ok("hold release held");
            cluster.refused("archive purge", "--drop-lost-history deletes them");
            cluster.ok("archive purge --drop-lost-history");
            assertEquals(List.of(), Markers.find(dir, REMOVED));
        }
    }

    @Test
    void aLostTenantsEventsInAnotherShardsLostHistoryAreNotPassedOver() throws Exception {
        try (var cluster = Vaults.archiving(dir, 2, Map.of())) {
            copyFolders(cluster, "before");
            for (String data : List.of(REMOVED, KEPT)) {
                cluster.ok("tenant create acme");
                try (HawserClient client = HawserClient.connect(Profile.load(cluster.profile))) {
                    client.append("acme", "user", List.of(event(data)));
                }
                Vaults.flush(cluster);
                if (data.equals(REMOVED)) {
                    putBack(cluster, "before");
                    cluster.ok("node vouch --accept-loss --put-back");
                    cluster.ok("tenant create newcomer");
                }
            }
            cluster.ok("stream erase acme user --yes");

            cluster.refused("archive purge", "--drop-lost-history deletes them");
            assertEquals("hidden", state(cluster));
            cluster.ok("archive purge --drop-lost-history");
            assertEquals("gone", state(cluster));
            assertEquals(List.of(), Markers.find(dir, REMOVED));
        }
    }

    @Test
    void aForgedMarkStopsNoRecoveryAndATrueOneStopsThatOfALongerCopy() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            writeAndRemove(cluster);
            copyFolders(cluster, "monday");
            try (HawserClient client = HawserClient.connect(Profile.load(cluster.profile))) {
                for (int i = 0; i < 60; i++) {
                    client.append("acme", "tuesday", List.of(event("later")));
                }
            }
            Vaults.flush(cluster);
            copyFolders(cluster, "tuesday");
            Path shards = Vaults.files(dir.resolve("vault")).stream().map(Path::getParent)
                    .filter(folder -> folder.endsWith("shards/0")).findFirst().orElseThrow().getParent();
            Files.createFile(Files.createDirectories(shards.resolveSibling("purged/0/begun"))
                    .resolve("0".repeat(16) + "-" + "0".repeat(64)));
            putBack(cluster, "monday");
            cluster.ok("node vouch --accept-loss --put-back");
            cluster.ok("archive purge --drop-lost-history");

            putBack(cluster, "tuesday");
            cluster.refused("node vouch --accept-loss --put-back --timeout 30",
                    "nothing was recovered, since the copies of shard 0");
        }
    }

    @Test
    void aCutAtDamageEmptiesAPurgedShardOnlyIfThatIsNamed() throws Exception {
        Path vault = dir.resolve("vault");
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            writeAndRemove(cluster);
            Vaults.flush(cluster);
            List<Path> chains = Vaults.files(vault).stream()
                    .filter(file -> file.toString().matches(".*/shards/0/\\w+-0")).toList();
            cluster.ok("archive purge");
            cluster.stop(1, 2, 3);
            Files.delete(chains.getFirst());

            String restore = Vaults.restore(vault, dir.resolve("new"), 3) + " --cut-at-damage";
            cluster.refused(restore, "would keep nothing of shard 0");
            cluster.ok(restore + " --give-up-shard 0");
        }
    }

    @Test
    void aShardIsNotRecoveredFromAMemberThatMissedThePurge() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            writeAndRemove(cluster);
            cluster.stop(3);
            cluster.refused("archive purge", "the archive and the other nodes are purged");
            cluster.stop(1, 2);
            cluster.emptyDisk(1);
            cluster.emptyDisk(2);
            cluster.start(1, 2, 3);
            cluster.awaitSaying("--accept-loss");
            String said = cluster.run("node vouch 1 2 --accept-loss --timeout 30").err();
            assertTrue(said.contains("Still down: shard 0, since its best copy is from before the last"), said);
            cluster.stop(1, 2, 3);
            cluster.ok(Vaults.restore(dir.resolve("vault"), dir.resolve("new"), 3));
        }
        try (var cluster = Vaults.restored(dir.resolve("new"), 4, 5, 6)) {
            assertAnswers(cluster);
        }
    }

    @Test
    void fromTheVolumesThatAFeedHasFetched() throws Exception {
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            try (HawserClient client = HawserClient.connect(Profile.load(cluster.profile))) {
                for (int i = 0; i < 60; i++) {
                    client.append("acme", "user", Stream.generate(() -> event(REMOVED)).limit(50).toList());
                }
            }
            // This trims the shard.
            cluster.ok("stream erase acme other --yes");
            cluster.ok("archive purge");
            cluster.ok("read acme --limit 300");
            assertTrue(Markers.find(cluster.dir, REMOVED).toString().contains("spool-"));
            cluster.ok("stream erase acme user --yes");
            cluster.ok("archive purge");
            assertEquals(List.of(), Markers.find(dir, REMOVED));
        }
    }

    private void copyFolders(OperatedCluster cluster, String name) throws Exception {
        cluster.stop(1, 2, 3);
        for (int node = 1; node <= 3; node++) {
            Vaults.copy(cluster.bundle(node).resolve("data"), dir.resolve(name + node));
        }
        cluster.start(1, 2, 3);
        cluster.awaitAtRest();
    }

    private void putBack(OperatedCluster cluster, String name) throws Exception {
        cluster.stop(1, 2, 3);
        for (int node = 1; node <= 3; node++) {
            Folders.delete(cluster.bundle(node).resolve("data"));
            Files.move(dir.resolve(name + node), cluster.bundle(node).resolve("data"));
        }
        cluster.start(1, 2, 3);
        cluster.awaitSaying("3 of 3 nodes answer");
    }

    /** Half of the events are archived before they are removed. Some share their entry with a stream that is kept. */
    private void writeAndRemove(OperatedCluster cluster) throws Exception {
        cluster.ok("tenant create acme");
        cluster.ok("tenant create globex");
        write(cluster);
        Vaults.flush(cluster);
        write(cluster);
        cluster.ok("stream erase acme user --yes");
        cluster.ok("tenant delete globex --yes");
        cluster.ok("retention set acme --prefix log- --max-age 1s --yes");
        cluster.await("all has expired", () -> !cluster.ok("read acme log-1").out().contains(REMOVED));
        cluster.ok("retention clear acme --prefix log-");
    }

    private void write(OperatedCluster cluster) throws IOException {
        try (HawserClient client = HawserClient.connect(Profile.load(cluster.profile))) {
            for (int i = 0; i < 5; i++) {
                client.append("acme", "user", List.of(event(REMOVED)));
                client.append("acme", "log-1", List.of(event(REMOVED)));
                client.append("globex", "s", List.of(event(REMOVED)));
                client.appendAtomic("acme", List.of(new StreamAppend("user", List.of(event(REMOVED))),
                        new StreamAppend("kept", List.of(event(KEPT)))));
            }
        }
    }

    private Event event(String marker) {
        return Event.json(marker + ++events, marker, "\"" + marker.repeat(100) + "\"")
                .withMetadata("{\"by\":\"" + marker + "\"}");
    }

    private static void assertAnswers(OperatedCluster cluster) {
        assertEquals(10, cluster.ok("read acme kept").out().lines().filter(line -> line.contains(KEPT)).count());
        cluster.refused("read acme user", "erased");
    }

    /** Of the stream's erasure. */
    private static String state(OperatedCluster cluster) throws IOException {
        return state(cluster, "");
    }

    private static String state(OperatedCluster cluster, String options) throws IOException {
        return Json.MAPPER.readTree(cluster.ok("erasure list acme --json" + options).out().lines()
                .filter(line -> line.contains("\"user\"")).findFirst().orElseThrow()).get("state").asText();
    }

    private static void assertHolds(Path folder, String marker) throws IOException {
        assertNotEquals(List.of(), Markers.find(folder, marker));
    }

    /** Fetches every version of every object, without Hawser's own client. */
    private Path download(String bucket) throws Exception {
        Path folder = Files.createTempDirectory(dir, "objects");
        String listing = new String(curl(bucket + "?versions="), StandardCharsets.UTF_8);
        assertEquals("false", field(listing, "IsTruncated"));
        for (MatchResult version : VERSION.matcher(listing).results().toList()) {
            String id = field(version.group(), "VersionId");
            assertNotEquals("null", id);
            Files.write(Files.createTempFile(folder, id, ""),
                    curl(bucket + "/" + field(version.group(), "Key") + "?versionId=" + id));
        }
        return folder;
    }

    private static String field(String xml, String name) {
        return xml.split("</?" + name + ">", -1)[1];
    }

    private static byte[] curl(String... arguments) throws Exception {
        Process curl = new ProcessBuilder(Stream.concat(
                Stream.of("curl", "-sS", "--fail-with-body", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3",
                        "-u", S3Server.KEY_ID + ":" + S3Server.SECRET, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"),
                Stream.of(arguments)).toList())
                .redirectErrorStream(true).start();
        byte[] reply = curl.getInputStream().readAllBytes();
        assertEquals(0, curl.waitFor(), () -> new String(reply, StandardCharsets.UTF_8));
        return reply;
    }
}
