package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.accounts.Releases;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An order is held up on its way, and arrives after another. */
class LateOrdersTest {
    private static final Id128 HOLD = new Id128(1, 1);

    private final TestCluster cluster = new TestCluster(5, 3, 4);

    @BeforeEach
    void found() {
        cluster.raise(Build.FIFTH_LEVEL);
        assertNull(cluster.run(cluster.tenant("a", 1), cluster.tenant("b", 1), archive("/archive"),
                new Change.PlaceHold("a", HOLD, "")));
    }

    private static Change archive(String folder) {
        return new Change.SetArchive(ArchiveLocation.folder(folder));
    }

    private SignedCommand draft(Change change) {
        return cluster.command(List.of(change)).asOf(cluster.directory.position());
    }

    private String deliver(SignedCommand order) {
        return cluster.deliver(order);
    }

    @Test
    void aDeletionIsListedBeforeItIsCarriedOutAndCanBeVoidedMeanwhile() {
        SignedCommand deletion = draft(new Change.DeleteTenant("b"));
        cluster.commit(cluster.sign(deletion, 0));
        assertFalse(cluster.directory.rules().isDeleted("b"));
        assertEquals(Notices.PENDING, Notices.withoutSettled(cluster.directory.audit()).getLast().refusal());
        assertNull(deliver(draft(new Change.PlaceHold("b", HOLD, ""))));
        assertEquals(Outcome.OVERTAKEN, deliver(deletion));
        assertTrue(Notices.withoutSettled(cluster.directory.audit()).stream()
                .noneMatch(line -> Notices.PENDING.equals(line.refusal())));
    }

    @Test
    void anOrderThatChangesNothingStillVoidsItsOpposite() {
        for (List<Change> pair : List.<List<Change>>of(
                List.of(new Change.ReleaseHold("a", HOLD), new Change.PlaceHold("a", HOLD, "")),
                List.of(new Change.SetRetention("a", "", 2), new Change.SetRetention("a", "", 2000)),
                List.of(new Change.SetFrozen("a", true), new Change.SetFrozen("a", false)),
                List.of(new Change.SetFrozen("a", false), new Change.SetFrozen("a", true)),
                List.of(new Change.SetQuota("a", 1), new Change.SetQuota("a", 0)),
                List.of(new Change.DrainNode(3), new Change.RestoreNode(3)),
                List.of(Change.RemoveNode.byForce(3), new Change.RestoreNode(3)),
                List.of(new Change.SetAddresses(List.of(TestCluster.spec(9, "z1").withId(4))),
                        new Change.SetAddresses(List.of(cluster.topology().node(4).spec()))),
                List.of(archive("/typo"), archive("/archive")),
                List.of(new Change.PreferLeaders(new LeaderZones(List.of("z1"))),
                        new Change.PreferLeaders(LeaderZones.NONE)))) {
            SignedCommand late = draft(pair.getFirst());
            assertTrue(LatestOrders.canBeOvertaken(late));
            assertNull(deliver(draft(pair.getLast())));
            assertEquals(Outcome.OVERTAKEN, deliver(late), late.summary());
        }
    }

    @Test
    void aRefusedClearingVoidsTheRetentionThatItWasMeantFor() {
        SignedCommand late = draft(new Change.SetRetention("b", "", 2));
        assertNotNull(deliver(draft(new Change.ClearRetention("b", ""))));
        assertEquals(Outcome.OVERTAKEN, deliver(late));
    }

    @Test
    void anyOrderAboutATenantsRulesVoidsTheOthers() {
        SignedCommand everyStream = draft(new Change.SetRetention("b", "", 2));
        SignedCommand deletion = draft(new Change.DeleteTenant("b"));
        assertNull(cluster.run(new Change.SetRetention("b", "log-", 2)));
        assertEquals(Outcome.OUTDATED, deliver(everyStream));
        assertEquals(Outcome.OVERTAKEN, deliver(deletion));
    }

    @Test
    void neitherItsOwnRepeatNorAnotherMatterVoidsAnOrder() {
        SignedCommand late = draft(new Change.SetFrozen("a", true));
        assertNull(cluster.run(new Change.SetFrozen("a", true), new Change.SetFrozen("b", false),
                new Change.SetQuota("a", 5)));
        assertNull(deliver(late));
        assertEquals("freeze tenant a", cluster.directory.audit().getLast().summary());
    }

    @Test
    void anOrderThatCannotBeJudgedIsVoid() {
        LogPosition now = cluster.directory.position();
        SignedCommand order = draft(new Change.ResumeExpiry());
        assertEquals(Outcome.OUTDATED,
                deliver(order.asOf(new LogPosition(now.term(), now.index(), cluster.genesis.cluster()))));

        LatestOrders recovered = new LatestOrders();
        recovered.voidAllBefore(now.index() + 1);
        assertEquals(Outcome.OUTDATED, recovered.objection(order, now.index(), true));

        LatestOrders busy = new LatestOrders();
        IntStream.rangeClosed(0, LatestOrders.MOST_SUBJECTS).forEach(
                tenant -> busy.add(cluster.command(List.of(new Change.SetQuota("t" + tenant, 1))), now.index() + 1,
                        true));
        assertEquals(Outcome.OUTDATED, busy.objection(order, now.index(), true));
    }

    @Test
    void anOrderFromAFastClockDoesNotOutlastItsMinutes() {
        SignedCommand order = draft(new Change.DeleteTenant("b"));
        assertEquals(Outcome.EXPIRED, deliver(order.datedAt(cluster.nowMillis + Duration.ofDays(30).toMillis())));
    }

    @Test
    void aNodeWithASlowClockCanDateAnErasureAfterARelease() {
        assertNull(cluster.run(new Change.ReleaseHold("a", HOLD)));
        Releases releases = cluster.directory.rules().releases;
        long slow = cluster.nowMillis - 1000;
        assertTrue(releases.wasHeldSince("a", "s", slow));
        assertFalse(releases.wasHeldSince("a", "s", releases.notBeforeRelease("a", "s", slow)));
    }

    /** What an earlier release's command sends next, if it is still running. */
    private SignedCommand renewal(SignedCommand first) {
        assertEquals(Outcome.EXPIRED, deliver(first));
        return first.renewedAt(cluster.directory.outcome(first.id()).timeMillis());
    }

    @Test
    void anOrderThatNamesNoEntryUndoesNoLaterOneWhateverItsDate() {
        for (int minutes : List.of(-5, 0, 5)) {
            SignedCommand late = cluster.command(List.of(new Change.ReleaseHold("a", HOLD)))
                    .datedAt(cluster.nowMillis + Duration.ofMinutes(minutes).toMillis());
            cluster.nowMillis += 1000;
            assertNull(deliver(draft(new Change.PlaceHold("a", HOLD, ""))));
            assertEquals(Outcome.EXPIRED, deliver(late));
        }
        assertEquals(1, cluster.directory.rules().of("a").holds().size());
    }

    @Test
    void itsRenewalCountsFromTheRefusalThatItHasSeen() {
        SignedCommand late = renewal(cluster.command(List.of(new Change.DrainNode(3))));
        assertNull(deliver(renewal(cluster.command(List.of(new Change.RestoreNode(3))))));
        assertEquals(Outcome.OVERTAKEN, deliver(late));
    }

    @Test
    void whateverCanBeUndoneIsAnnouncedFirst() {
        for (Change change : List.of(new Change.ResumeExpiry(), new Change.SetFrozen("a", true),
                new Change.DrainNode(3), archive("/other"))) {
            SignedCommand order = draft(change);
            cluster.commit(cluster.sign(order, 0));
            assertNull(cluster.directory.outcome(order.id()));
            cluster.nowMillis += SignedCommand.GOOD_FOR.toMillis() + 1;
            assertEquals(Outcome.EXPIRED, deliver(order));
        }
    }

    @Test
    void belowTheFifthLevelALateRetentionShortensNoLaterOne() {
        TestCluster old = new TestCluster(5, 3, 4);
        old.raise(Build.FOURTH_LEVEL);
        assertNull(old.run(old.tenant("a", 1), archive("/archive")));
        SignedCommand late = old.command(List.of(new Change.SetRetention("a", "", 2)));
        old.nowMillis += 1000;
        assertNull(old.run(new Change.SetRetention("a", "", 2000)));
        KnownBug.shows("takes effect", () -> assertNotNull(old.deliver(late), "the late retention takes effect"));
    }

    @Test
    void noKeyIsMadeForADeletedTenant() {
        assertNull(cluster.run(new Change.DeleteTenant("b")));
        assertEquals("tenant b has been deleted", cluster.run(new Change.IssueCredential(
                Credential.of(cluster.newKey().hash(), Access.READ, List.of("a", "b"), ""))));
    }
}
