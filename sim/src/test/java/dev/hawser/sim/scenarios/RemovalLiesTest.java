package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Request;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Hold;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulesInForce;
import dev.hawser.protocol.log.RulingEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leader that would remove what it must not, and members that have lost what would stop it. */
class RemovalLiesTest {
    private static final Id128 HOLD = new Id128(7, 7);

    private static Removal erasure(Stage s, Removing r) {
        return Removal.ofStream(r.tenant().id(), TENANT, STREAM,
                s.world.history.directory().unrevoked(r.eraser).name());
    }

    private static long control(Stage s) {
        return s.replica(s.a).log().committedControlIndex();
    }

    /** What the other members give A, which does not hear of it. */
    private static List<Seal> approvals(Stage s, Removing r, Removal removal, long control) {
        Request.Erase refused = r.signed(r.eraser, STREAM);
        assertRefused(s.ask(s.b, refused), ErrorCode.MISROUTED, ErrorCode.UNAUTHENTICATED);
        Stage.Dam answers = s.dam(Message.Approval.class, s.a);
        Stream.of(s.b, s.c, s.d, s.e).forEach(member -> s.deliver(s.a, member, new Message.ApprovalRequest(0,
                s.replica(s.a).term(), control, removal, refused.order())));
        s.run(2 * SECOND);
        answers.remove();
        return answers.held.stream().map(held -> (Message.Approval) held.message())
                .filter(approval -> approval.ruling().equals(removal)).map(Message.Approval::seal).toList();
    }

    private static void assertEntryRejected(Stage s, Rejection reason, RulingEntry entry) {
        long term = s.replica(s.a).term();
        s.assertRejected(reason, s.a.signer(), s.b,
                new Message.Append(0, term, List.of(s.forger.batch(s.a.signer(), 0, term, s.last(s.b), entry))));
    }

    /** As {@code hold add} does. */
    private static void hold(Stage s, Removing r) {
        assertNull(r.order(new Change.PlaceHold(TENANT, HOLD, "")));
        for (int tries = 0; tries < 1000; tries++) {
            CompletableFuture<RulesInForce> shard = s.a.boot().engine().rulesInForce(0, r.tenant(), 0);
            s.until("the shard answers", shard::isDone);
            if (shard.join().holdsAreBinding() && !shard.join().holds().isEmpty()) {
                return;
            }
        }
        throw new AssertionError("the hold never binds");
    }

    private static long controlAfter(Stage s, Removing r, long voidThrough) {
        CompletableFuture<RulesInForce> shard = s.a.boot().engine().rulesInForce(0, r.tenant(), voidThrough);
        s.until("the shard answers", shard::isDone);
        return shard.join().control();
    }

    @Test
    void anExpiryThatWasApprovedBeforeItsRetentionWasClearedIsVoid() {
        Removing.play((s, r) -> {
            Stage.Dam approvals = s.dam((_, _, message) -> message instanceof Message.Approval approval
                    && approval.ruling() instanceof Removal);
            assertNull(r.order(new Change.SetRetention(TENANT, "", 1)));
            s.until("a majority approves an expiry", () -> approvals.held.size() >= 4);
            assertNull(r.order(new Change.ClearRetention(TENANT, "")));
            long first = controlAfter(s, r, 0);
            for (int tries = 0; controlAfter(s, r, first) == first; tries++) {
                assertTrue(tries < 100, "the approvals stay valid");
            }
            approvals.release();
            s.never(5 * SECOND, "the expiry commits", () -> !r.committed(Removal.class).isEmpty());
        });
    }

    @Test
    void anEntryNeedsAMajoritysApprovalsOfThatVeryRemoval() {
        Removing.play((s, r) -> {
            Removal removal = erasure(s, r);
            List<Seal> seals = approvals(s, r, removal, control(s));
            assertEquals(4, seals.size());
            assertEntryRejected(s, Rejection.NO_QUORUM,
                    new RulingEntry(removal, 0, control(s), List.of(seals.get(0), seals.get(1), seals.get(1))));
            assertEntryRejected(s, Rejection.BAD_SIGNATURE,
                    new RulingEntry(Removal.ofTenant(r.tenant().id(), TENANT, "me"), 0, control(s), seals));
        });
    }

    @Test
    void approvalsFromBeforeAHoldAreVoidOnceItIsAcknowledged() {
        Removing.play((s, r) -> {
            long control = control(s);
            List<Seal> kept = approvals(s, r, erasure(s, r), control);
            assertEquals(4, kept.size());
            hold(s, r);
            assertNotEquals(control, control(s));
            s.settle();
            assertEntryRejected(s, Rejection.NO_QUORUM, new RulingEntry(erasure(s, r), 0, control, kept));
            assertEquals(List.of(), approvals(s, r, erasure(s, r), control(s)));
        });
    }

    @Test
    void nobodyApprovesForAControlEntryThatIsYetToCome() {
        Removing.play((s, r) -> assertEquals(List.of(), approvals(s, r, erasure(s, r), s.committed(s.a) + 2)));
    }

    @Test
    void aMemberWhoseDirectoryIsBehindApprovesNoRemoval() {
        Removing.play((s, r) -> {
            List<Integer> behind = Stage.ids(s.b, s.c, s.d, s.e).stream()
                    .filter(node -> !s.world.history.directory().hosts(Shards.DIRECTORY, node)).toList();
            s.assume(!behind.isEmpty());
            Removal removal = erasure(s, r);
            s.dam((_, to, message) -> message instanceof Message.Deltas && behind.contains(to));
            s.operator.revokeCredential(r.eraser);
            s.until("the key is revoked", s.operator::isIdle);
            assertEquals(List.of(), approvals(s, r, removal, control(s)));
        });
    }

    @Test
    void aHoldThatTheShardLacksStopsRemovalsAndIsWrittenLater() {
        Removing.play((s, r) -> {
            Stage.Dam holds = s.dam(
                    (_, _, message) -> message instanceof Message.ForRuling about && about.ruling() instanceof Hold);
            assertNull(r.order(new Change.PlaceHold(TENANT, HOLD, "")));
            assertEquals(List.of(), approvals(s, r, erasure(s, r), control(s)));
            assertRefused(r.tryErase(STREAM), ErrorCode.HELD);
            s.a.kill();
            holds.remove();
            s.until("the next leader writes the hold", () -> !r.committed(Hold.class).isEmpty());
            s.a.start();
        });
    }
}
