package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.RuleCalls;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.records.Access;
import dev.hawser.protocol.log.RulesInForce;
import dev.hawser.testkit.KnownBug;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RuleCommandsTest {
    private static OperatedCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        cluster = new OperatedCluster(dir, 3, 4, Map.of());
        cluster.ok("tenant create early");
        cluster.refused("tenant delete early --yes", "needs an archive");
        cluster.refused("retention set early --prefix= --max-age 1s", "needs an archive");
        cluster.ok("hold add early");
        cluster.ok("archive set " + dir.resolve("archive"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static void append(String tenant, String stream) {
        assertEquals(0, cluster.run(cluster.profile, "{\"kept\":1}".getBytes(StandardCharsets.UTF_8),
                "append " + tenant + " " + stream).exit());
    }

    private static boolean isKept(String tenant, String stream) {
        return cluster.ok("read " + tenant + " " + stream).out().contains("\"kept\"");
    }

    @Test
    void aTenantIsDeletedOnlyWhenConfirmedAndNotHeld() {
        cluster.ok("tenant create leaving --shards 3");
        append("leaving", "a");
        assertEquals(2, cluster.run("tenant delete leaving").exit());
        cluster.ok("hold add leaving --prefix case-");
        cluster.ok("hold add leaving --prefix case-");
        assertEquals("streams that begin with case-\n", cluster.ok("hold list leaving").out());
        cluster.refused("tenant delete leaving --yes", "is held");
        cluster.refused("hold release leaving", "has no hold on all streams");
        assertTrue(isKept("leaving", "a"));
        cluster.ok("hold release leaving --prefix case-");
        assertEquals("", cluster.ok("hold list leaving").out());
        cluster.ok("tenant delete leaving --yes");
        cluster.ok("tenant delete leaving --yes");
        cluster.refused("read leaving a", "has been deleted");
        cluster.refused("tenant create leaving", "already exists");
        cluster.refused("hold add leaving", "has been deleted");
        assertEquals(List.of(true), cluster.ok("tenant list").out().lines().filter(line -> line.endsWith(", deleted"))
                .map(line -> line.startsWith("leaving ")).toList());
    }

    @Test
    void aRetentionExpiresOnlyItsPrefix() throws Exception {
        cluster.ok("tenant create ageing");
        append("ageing", "log-1");
        append("ageing", "invoice-1");
        cluster.ok("retention set ageing --prefix= --max-age 90d");
        cluster.refused("retention set ageing --prefix invoice- --max-age 3650d", "cannot be kept longer");
        cluster.ok("retention set ageing --prefix log- --max-age 1s --yes");
        assertEquals("90d      all streams\n1s       streams that begin with log-\n",
                cluster.ok("retention list ageing").out());
        cluster.ok("retention resume");
        cluster.await("the log expires", () -> !isKept("ageing", "log-1"));
        assertTrue(isKept("ageing", "invoice-1"));
        cluster.ok("retention clear ageing --prefix log-");
        cluster.refused("retention clear ageing --prefix log-", "has no retention");
    }

    @Test
    void aRetentionThatWouldRemoveEventsAtOnceMustBeConfirmed() throws Exception {
        cluster.ok("tenant create typo --shards 4");
        append("typo", "invoice-1");
        Thread.sleep(1100);
        OperatedCluster.Ran unasked = cluster.run("retention set typo --prefix= --max-age 1s");
        assertTrue(unasked.exit() == 2 && unasked.err().contains("invoice-1"), unasked.toString());
        assertEquals("", cluster.ok("retention list typo").out());
        cluster.ok("retention set typo --prefix log- --max-age 1s");
        cluster.ok("retention set typo --prefix= --max-age 1d");
        assertTrue(isKept("typo", "invoice-1"));
    }

    @Test
    void soMustOneInsideARetentionThatAHoldPauses() throws Exception {
        cluster.ok("tenant create paused");
        cluster.ok("hold add paused --prefix invoice-");
        cluster.ok("retention set paused --prefix= --max-age 1s");
        append("paused", "log-1");
        Thread.sleep(1100);
        assertEquals(2, cluster.run("retention set paused --prefix log- --max-age 1s").exit());
    }

    @Test
    void clearingARetentionEndsOnlyOnceEarlierApprovalsAreVoid() throws Exception {
        cluster.ok("tenant create cleared");
        cluster.ok("retention set cleared --prefix= --max-age 1d");
        long before = control("cleared");
        cluster.ok("retention clear cleared");
        assertTrue(control("cleared") > before);
    }

    private static long control(String tenant) throws Exception {
        try (Admin admin = Admin.connect(cluster.profile)) {
            return new RuleCalls(admin.client()).inForce(admin.directory().topology(), tenant,
                    admin.client().locate(tenant).first(), 0).get().stream().mapToLong(RulesInForce::control).max()
                    .orElseThrow();
        }
    }

    @Test
    void anOrderThatStandsIsNotReportedAsFailed(@TempDir Path dir) throws Exception {
        try (var alone = new OperatedCluster(dir, 1, 1, Map.of())) {
            alone.ok("archive set " + dir.resolve("archive"));
            alone.ok("tenant create acme");
            alone.replace(1, AdminClient.ARCHIVE_FLUSH, _ -> (_, _) -> Reply.Failure.ofTheArchive("it is not mounted"));
            for (String line : List.of("retention set acme --prefix= --max-age 1s", "tenant delete acme --yes")) {
                OperatedCluster.Ran ran = alone.run(line + " --timeout 2");
                assertTrue(ran.exit() == 3 && ran.err().contains("it is ordered"), ran.toString());
            }
        }
    }

    @Test
    void badInputIsRefused() {
        for (String line : List.of("retention set early --max-age 1d", "retention set early --prefix a --max-age 0s",
                "retention set early --prefix a --max-age 1500ms", "retention set early --prefix a --max-age soon",
                "retention set early --prefix a --max-age 6m --yes", "hold add early --prefix a*",
                "hold add early --timeout 0", "credential create --monitor --erase")) {
            assertEquals(2, cluster.run(line).exit(), line);
        }
        cluster.refused("hold add nobody", "no such tenant");
    }

    @Test
    void anErasureLeavesNoKeyThatMayErase() {
        cluster.ok("tenant create tidy");
        cluster.ok("stream erase tidy s --yes");
        assertEquals(List.of(),
                cluster.ok("credential list tidy").out().lines().filter(line -> line.contains("+erase")).toList());
    }

    /** The nodes take every age for a millisecond, as if a fast clock had dated the event. */
    @Test
    void anEventThatIsOlderThanItsDateSaysNeedsTheConfirmationToo(@TempDir Path dir) throws Exception {
        try (var skewed = new OperatedCluster(dir, 1, 1, Map.of())) {
            skewed.ok("archive set " + dir.resolve("archive"));
            skewed.ok("tenant create acme");
            assertEquals(0, skewed.run(skewed.profile, "{}".getBytes(StandardCharsets.UTF_8), "append acme s").exit());
            skewed.ok("retention set acme --prefix other --max-age 1s");
            skewed.replace(1, RuleCalls.OLDER_THAN, honest -> (credential, call) -> honest.call(credential,
                    new Request.Call(call.key(), call.operation(), new WireWriter().number(0).number(1).toBytes())));
            skewed.await("the shard has marked the event", () -> skewed.running(1).engine().olderThan(0, 1).join() > 0);
            assertTrue(skewed.run("retention set acme --prefix s --max-age 1d").err().contains("older than its date"));
        }
    }

    /** It reads the list as the command of level 3 does, which knows seven kinds of credential. */
    @Test
    void theCommandOfTheThirdLevelCanListCredentialsBesideANewerKind() throws Exception {
        cluster.ok("credential create early --consume");
        try (Admin admin = Admin.connect(cluster.profile)) {
            byte[] page = admin.client().call(1, AdminClient.CREDENTIALS, new WireWriter().number(0).toBytes());
            KnownBug.shows("unknown choice", () -> assertDoesNotThrow(() -> new WireReader(page).list(1000,
                    in -> List.of(in.i64(), in.i64(), in.choice(List.of(Access.values()).subList(0, 7)),
                            in.list(1000, WireReader::string), in.string()))));
        }
    }

    @Test
    void aProvisionerCanNeitherRemoveNorGrantTheRightTo() {
        Path provisioner = cluster.dir.resolve("provisioner.profile");
        cluster.ok("credential create --provisioner --out " + provisioner);
        assertEquals(0, cluster.run(provisioner, new byte[0], "tenant create own").exit());
        cluster.ok("hold add own --prefix x");
        for (String line : List.of("credential create own --erase", "tenant delete own --yes",
                "retention set own --prefix a --max-age 1s", "hold release own --prefix x")) {
            assertEquals(1, cluster.run(provisioner, new byte[0], line).exit(), line);
        }
        assertEquals(0, cluster.run(provisioner, new byte[0], "tenant list").exit());
        cluster.ok("credential create own --erase");
        assertEquals(1,
                cluster.ok("credential list own").out().lines().filter(line -> line.contains("+erase")).count());
    }
}
