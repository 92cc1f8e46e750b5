package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every entry of a copied run meets the checks that an append's do, though only the last has a seal. */
class HostileRunsTest {
    /** The next entries of B's log, with this one in the middle. */
    private static Run around(Stage s, Signer sealer, LogPosition end, EventBatch middle) {
        EventBatch good = s.forger.eventBatch(TENANT, STREAM);
        return s.forger.run(sealer, 0, end.term(), end, List.of(good, middle, good));
    }

    private static Run next(Stage s, Signer sealer) {
        return around(s, sealer, s.last(s.b), s.forger.eventBatch(TENANT, STREAM));
    }

    private static Message.Copy copy(Stage s, Run run) {
        return new Message.Copy(0, s.replica(s.b).term(), run);
    }

    private static void assertRejected(Stage s, Rejection reason, Run run) {
        s.assertRejected(reason, s.a.signer(), s.b, copy(s, run));
    }

    @Test
    void aWrongSealSealerOrSender() {
        Stage.play(s -> {
            SealedBatch good = next(s, s.a.signer()).batch();
            assertRejected(s, Rejection.BAD_SIGNATURE, Run.of(s.world.cluster(),
                    new SealedBatch(good.entries(), s.a.signer().seal(good.first().hash()))));
            assertRejected(s, Rejection.NOT_LEADER, next(s, s.e.signer()));
            s.assertRejected(Rejection.NOT_LEADER, s.e.signer(), s.b, copy(s, next(s, s.a.signer())));
        });
    }

    /** The headers, and so the chain and the seal, are true. */
    @Test
    void aBodyThatIsNotItsHeaders() {
        Stage.play(s -> {
            byte[] frame = s.forger.frame(copy(s, next(s, s.a.signer())));
            frame[new String(frame, StandardCharsets.ISO_8859_1).indexOf("forged")] ^= 1;
            s.assertRejected(Rejection.MALFORMED, s.a.signer(), s.b, frame);
        });
    }

    @Test
    void aWrongShardVersionOrLink() {
        Stage.play(5, 2, s -> {
            s.operator.createTenant("neighbour", 1, _ -> {});
            s.settle();
            Signer leader = s.a.signer();
            LogPosition end = s.last(s.b);
            EventBatch ours = s.forger.eventBatch(TENANT, STREAM);
            assertRejected(s, Rejection.WRONG_SHARD, around(s, leader, end, s.forger.eventBatch("neighbour", STREAM)));
            EventBatch theirs = s.forger.eventBatch("neighbour", STREAM);
            assertRejected(s, Rejection.WRONG_SHARD, s.forger.run(leader, 1, end.term(), end, List.of(theirs, theirs)));
            assertRejected(s, Rejection.MALFORMED,
                    around(s, leader, end, new EventBatch(WireReader.MAX_NUMBER - 1, 0, ours.unsequenced())));
            assertRejected(s, Rejection.BROKEN_CHAIN,
                    around(s, leader, new LogPosition(end.term(), end.index(), Hash.ZERO), ours));
        });
    }

    @Test
    void aWrongTerm() {
        Stage.play(s -> {
            LogPosition end = s.last(s.e);
            EventBatch ours = s.forger.eventBatch(TENANT, STREAM);
            Run unopened = s.forger.run(s.a.signer(), 0, end.term() + 1, end, List.of(ours, ours));
            assertRejected(s, Rejection.UNPROVEN_TERM, unopened);
            s.assertRejected(Rejection.UNPROVEN_TERM, s.a.signer(), s.b, new Message.Copy(0, end.term() + 1, unopened));

            Message stale = copy(s, next(s, s.a.signer()));
            s.dam(Message.Append.class, s.e);
            s.a.kill();
            s.until("E is in the next term", () -> s.replica(s.e).term() > end.term());
            s.assertRejected(Rejection.STALE_TERM, s.a.signer(), s.e, stale);
        });
    }

    @Test
    void aKeyThatTheLogHasRetired() {
        Stage.play(s -> {
            Signer stolen = s.a.signer();
            s.rotate(s.a);
            s.settle();
            assertRejected(s, Rejection.RETIRED_KEY, next(s, stolen));
        });
    }

    /** That a leader sends entries as history does not show that they are committed. */
    @Test
    void aTrulySealedRunIsNotServedOnTheLeadersWord() {
        Stage.play(s -> {
            long committed = s.committed(s.b);
            Run run = next(s, s.a.signer());
            run.batch().entries().forEach(s.world.history::tolerate);
            s.isolate(s.b);
            s.deliver(s.a, s.b, copy(s, run));
            s.until("B holds it", () -> s.last(s.b).equals(run.end()));
            s.a.kill();
            s.commit(s.c, s.d, s.e);
            assertEquals(committed, s.committed(s.b));
        });
    }
}
