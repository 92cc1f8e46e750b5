package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command's order is held up on its way, and arrives once another command has ended. */
class LateCommandsTest {
    private static final AtomicReference<String> MEANWHILE = new AtomicReference<>();

    private static OperatedCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        cluster = new OperatedCluster(dir, 1, 1, Map.of());
        cluster.ok("archive set " + dir.resolve("archive"));
        holdUpOrders(cluster);
    }

    private static void holdUpOrders(OperatedCluster cluster) {
        cluster.replace(1, AdminClient.ORDER, honest -> (credential, call) -> {
            String line = MEANWHILE.getAndSet(null);
            if (line != null) {
                cluster.ok(line);
            }
            return honest.call(credential, call);
        });
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static void assertVoids(String acknowledged, String late) {
        MEANWHILE.set(acknowledged);
        cluster.refused(late, Outcome.OVERTAKEN);
    }

    @Test
    void aLateReleaseDoesNotEndALaterHold() {
        cluster.ok("tenant create held");
        cluster.ok("hold add held");
        assertVoids("hold add held", "hold release held");
        assertEquals("all streams\n", cluster.ok("hold list held").out());
    }

    @Test
    void norBelowTheFifthLevel(@TempDir Path dir) throws Exception {
        try (var old = new OperatedCluster(dir, 1, 1, Map.of(),
                new Build("earlier", Build.FOURTH_LEVEL, Build.CURRENT.kindLevels()))) {
            holdUpOrders(old);
            old.ok("tenant create held");
            old.ok("hold add held");
            MEANWHILE.set("hold add held");
            old.ok("hold release held");
            assertEquals("all streams\n", old.ok("hold list held").out());
            old.ok("hold release held");
            assertEquals("", old.ok("hold list held").out());

            old.ok("archive set " + dir.resolve("archive"));
            old.ok("tenant create kept");
            AtomicReference<byte[]> late = new AtomicReference<>();
            AtomicBoolean isCutOff = new AtomicBoolean(true);
            old.replace(1, AdminClient.ORDER, honest -> (credential, call) -> {
                late.compareAndSet(null, call.body());
                return isCutOff.get()
                        ? Reply.Failure.of(ErrorCode.FORBIDDEN, "cut off")
                        : honest.call(credential, call);
            });
            old.refused("retention set kept --prefix= --max-age 2s", "cut off");
            isCutOff.set(false);
            old.ok("retention set kept --prefix= --max-age 90d");
            old.ok("retention set kept --prefix= --max-age 180d");
            try (Admin admin = Admin.connect(old.profile)) {
                admin.calls().order(late.get());
            }
            assertEquals("180d     all streams\n", old.ok("retention list kept").out());
            try (Admin admin = Admin.connect(old.profile)) {
                SignedCommand ofAPutBack = Admin.draft(List.of(new Change.DeleteTenant("kept"))).datedAt(0);
                assertEquals(ofAPutBack.id(), admin.carryOut(ofAPutBack).order(), "the nodes have it under that id");
            }
        }
    }

    @Test
    void aReleaseThatFindsNoHoldIsStillAnOrder() {
        cluster.ok("tenant create free");
        cluster.refused("hold release free", "has no hold");
        assertTrue(cluster.ok("audit").out().contains("release a hold of free"));
    }

    @Test
    void aLateRetentionDoesNotShortenALaterOne() {
        cluster.ok("tenant create kept");
        assertVoids("retention set kept --prefix= --max-age 180d", "retention set kept --prefix= --max-age 2s");
        assertEquals("180d     all streams\n", cluster.ok("retention list kept").out());
    }

    @Test
    void aProvisionersLateUnfreezeDoesNotEndALaterFreeze() {
        Path provisioner = cluster.dir.resolve("provisioner.profile");
        cluster.ok("credential create --provisioner --out " + provisioner);
        assertEquals(0, cluster.run(provisioner, new byte[0], "tenant create cold").exit());
        MEANWHILE.set("tenant freeze cold");
        assertTrue(cluster.run(provisioner, new byte[0], "tenant unfreeze cold").err().contains(Outcome.OVERTAKEN));
    }

    @Test
    void commandsForDifferentRulesOfOneTenantBothSucceed() {
        cluster.ok("tenant create both");
        MEANWHILE.set("hold add both --prefix a");
        cluster.ok("hold add both --prefix b");
        assertEquals(2, cluster.ok("hold list both").out().lines().count());
    }

    @Test
    void theAuditListSaysWhenAnOrderMayStillCommit(@TempDir Path dir) throws Exception {
        try (var waiting = new OperatedCluster(dir, 3, 1, Map.of())) {
            assertFalse(waiting.ok("audit").err().contains("may still commit"));
            waiting.stop(1, 2, 3);
            waiting.start(1, 2);
            assertTrue(waiting.run("audit").err().contains("may still commit"));
        }
    }

    @Test
    void restoringANodeThatLooksActiveIsStillAnOrder() {
        cluster.ok("node restore 1");
        assertTrue(cluster.ok("audit").out().contains("restore node 1"));
    }
}
