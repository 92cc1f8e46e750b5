package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.records.Change;
import dev.hawser.node.config.Bundle;
import dev.hawser.stores.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What an earlier check, an earlier place or an earlier era's files show is no word on the archive of today. */
@ExtendWith(ShortWaits.class)
@Timeout(240)
class OtherPlacesTest {
    @TempDir
    Path dir;

    @Test
    void neitherTheOldPlaceNorItsCheckStandsForTheNewOne() throws Exception {
        Path vault = dir.resolve("vault");
        Path next = dir.resolve("next");
        Path report = dir.resolve("report.json");
        Path receipt = dir.resolve("receipt");
        try (var cluster = Vaults.archiving(dir, 1, Map.of())) {
            cluster.ok("tenant create acme");
            Vaults.append(cluster, 'a');
            cluster.ok("receipt acme s 1 --out " + receipt);
            Vaults.flush(cluster);
            Files.writeString(report, cluster.ok("archive verify --json").out());
            Vaults.copy(vault, next);
            cluster.ok("archive set " + next);
            cluster.refused("archive verify " + vault, "has moved to " + next);
            Vaults.flush(cluster);
            cluster.stop(1, 2, 3);

            Path bodies = Vaults.files(next).stream().filter(file -> file.toString().matches(".*/shards/0/\\w+-1"))
                    .findFirst().orElseThrow();
            Files.delete(bodies);
            String lost = bodies.getFileName().toString();
            Path padded = Files.writeString(dir.resolve("padded"),
                    Files.readString(receipt) + " ".repeat(32 << 20) + "{}");
            Path alias = Files.createSymbolicLink(dir.resolve("alias"), next);
            // Like a file server's second mount, it is another folder to this machine.
            Path mount = Files.createDirectory(dir.resolve("mount"));
            for (String child : next.toFile().list()) {
                Files.createSymbolicLink(mount.resolve(child), next.resolve(child));
            }
            assertAll(() -> cluster.refused(Vaults.restore(mount, dir.resolve("drill"), 1) + " --drill",
                    "a drill would write to it"),
                    () -> cluster.refused("archive verify " + next + " --since " + report, lost),
                    () -> cluster.refused("archive verify " + next + " --quick --expect " + receipt, lost),
                    () -> cluster.refused("verify " + padded, "longer than any receipt"),
                    () -> cluster.refused(Vaults.restore(vault, dir.resolve("unmade"), 1), "has moved to"),
                    () -> cluster.refused(Vaults.restore(alias, dir.resolve("drill"), 1) + " --drill",
                            "a drill would write to it"));
        }
    }

    @Test
    void anS3ServerThatWasLeftIsStillToldWithItsOwnKeys() throws Exception {
        Queue<String> shownToOld = new ConcurrentLinkedQueue<>();
        Queue<String> shownToNew = new ConcurrentLinkedQueue<>();
        HttpServer old = refusing(shownToOld);
        HttpServer next = refusing(shownToNew);
        try (var cluster = new OperatedCluster(dir.resolve("old"), 1, 1, Map.of());
                Admin admin = Admin.connect(cluster.profile)) {
            Path keys = new Bundle(cluster.bundle(1)).archiveCredentials();
            PrivateFiles.replace(keys, "aws_access_key_id = first\naws_secret_access_key = x\n");
            admin.order(List.of(setTo(old)));
            cluster.await("the old server is used", () -> !shownToOld.isEmpty());
            admin.order(List.of(setTo(next)));
            cluster.await("the new server is used", () -> !shownToNew.isEmpty());
            PrivateFiles.replace(keys, "aws_access_key_id = second\naws_secret_access_key = y\n");
            cluster.await("it gets the new keys",
                    () -> shownToNew.stream().anyMatch(each -> each.contains("=second/")));
            shownToOld.clear();
            cluster.await("the old server is asked again", () -> !shownToOld.isEmpty());
            assertTrue(shownToOld.stream().allMatch(each -> each.contains("=first/")), shownToOld::toString);

            cluster.stop(1);
            shownToOld.clear();
            cluster.start(1);
            cluster.await("so it is after a restart", () -> !shownToOld.isEmpty());
            assertTrue(shownToOld.stream().allMatch(each -> each.contains("=first/")), shownToOld::toString);

            Path kept = new Bundle(cluster.bundle(1)).formerArchiveCredentials();
            assertTrue(Files.exists(kept));
            cluster.await("it goes on", () -> cluster.run("node vouch --without-archive 1").exit() == 0);
            cluster.awaitAtRest();
            String done = "archive set s3://vault/hawser --done --archive-endpoint http://127.0.0.1:"
                    + next.getAddress().getPort();
            cluster.refused(done, "the old place has no sign of the move");
            cluster.ok(done + " --old-place-gone");
            cluster.await("the old keys are deleted", () -> !Files.exists(kept));
            cluster.ok(done);
        } finally {
            old.stop(0);
            next.stop(0);
        }
    }

    private static Change setTo(HttpServer server) {
        return new Change.SetArchive(
                Stores.parse("s3://vault/hawser", "http://127.0.0.1:" + server.getAddress().getPort(), null));
    }

    private static HttpServer refusing(Queue<String> authorizations) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(403, -1);
            exchange.close();
        });
        server.start();
        return server;
    }

    @Test
    void aNodeThatOutlivedARestoreLeadsNoOldMachines() throws Exception {
        try (var old = Vaults.archiving(dir, 1, Map.of())) {
            old.ok("tenant create acme");
            Vaults.append(old, 'a');
            Vaults.flush(old);
            old.stop(1, 2);
            assertTrue(old.ok(Vaults.restore(dir.resolve("vault"), dir.resolve("bundles"), 1)).err()
                    .contains("still runs on node 3"));
            try (var restored = Vaults.restored(dir.resolve("bundles"), 4)) {
                Vaults.flush(restored);
            }
            old.start(1, 2);
            old.awaitSaying("a restore has replaced this cluster");
            assertNotEquals(0, old.run(old.profile, new byte[]{'b'}, "append acme s --format binary").exit());
        }
    }

    @Test
    void aRestoreIsRefusedWhileAShardServesWithoutItsDirectory() throws Exception {
        try (var old = Vaults.archiving(dir, 1, Map.of())) {
            try (Admin admin = Admin.connect(old.profile)) {
                admin.order(List.of(new Change.Place(0, 0, List.of(3))));
                old.await("node 3 alone has it",
                        () -> admin.survey().topology().placement(0).hosts().equals(List.of(3)));
            }
            Vaults.flush(old);
            old.stop(1, 2);
            old.refused(Vaults.restore(dir.resolve("vault"), dir.resolve("bundles"), 1), "still answers");
        }
    }

    @Test
    void theFilesOfTheEraBeforeRestoreNothingBesideTheRunningOne() throws Exception {
        Path vault = dir.resolve("vault");
        try (var old = Vaults.archiving(dir, 1, Map.of())) {
            Vaults.flush(old);
            old.stop(1, 2, 3);
            old.ok(Vaults.restore(vault, dir.resolve("bundles"), 1));
            try (var restored = Vaults.restored(dir.resolve("bundles"), 4)) {
                Vaults.flush(restored);
                String again = Vaults.restore(vault, dir.resolve("again"), 1);
                old.refused(again, "still answers");
                old.refused(again + " --era 0", "still answers");
            }
        }
    }
}
