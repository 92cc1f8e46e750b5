package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ShardRange;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sections;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Watcher;
import dev.hawser.wire.WireReader;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block's entries meet every check that an append's do, and each is refused by itself. */
class HostileBlocksTest {
    private static SealedBatch after(Stage s, LogPosition end, EventsBody body) {
        return s.forger.batch(s.a.signer(), 0, end.term(), end, body);
    }

    private static SealedBatch next(Stage s) {
        return after(s, s.last(s.b), s.forger.eventBatch(TENANT, STREAM));
    }

    private static Message.Entries block(Stage s, SealedBatch... batches) {
        return s.forger.block(s.a.signer(), List.of(batches));
    }

    private static void assertRejected(Stage s, Rejection reason, Message block) {
        s.assertRejected(reason, s.a.signer(), s.b, block);
    }

    @Test
    void aWrongSeal() {
        Stage.play(s -> {
            Message.Entries good = block(s, next(s));
            assertRejected(s, Rejection.BAD_SIGNATURE,
                    new Message.Entries(good.block(), s.a.signer().seal(Hash.ZERO), new BitSet()));
            Message.Entries others = s.forger.block(s.e.signer(), List.of(next(s)));
            assertRejected(s, Rejection.NOT_LEADER, others);
            s.assertRejected(Rejection.NOT_LEADER, s.e.signer(), s.b, others);
            s.assertRejected(Rejection.NOT_LEADER, s.e.signer(), s.b, good);
        });
    }

    /** Its entries could never be sent on, so a later leader could bring nobody up to date. */
    @Test
    void aSealThatLeavesNoRoomForTheEntriesPaths() {
        Stage.play(s -> {
            SealedBatch first = next(s);
            Block block = block(s, first, after(s, first.last().position(), s.forger.eventBatch(TENANT, STREAM)))
                    .block();
            List<Hash> path = Collections.nCopies(Seal.MAX_DEPTH, Hash.ZERO);
            Seal top = s.a.signer().seal(new Seal(first.seal().signer(), new byte[0], 0, path).root(block.root()));
            assertRejected(s, Rejection.MALFORMED,
                    new Message.Entries(block, new Seal(top.signer(), top.signature(), 0, path), new BitSet()));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aBlockThatSkipsAllItHasOrWhatItLacks(int place) {
        Stage.play(s -> {
            Message.Entries block = block(s, next(s));
            block.skipped().set(place);
            assertRejected(s, Rejection.MALFORMED, block);
        });
    }

    @Test
    void aWrongShardVersionOrLink() {
        Stage.play(5, 2, s -> {
            s.operator.createTenant("neighbour", 1, _ -> {});
            s.settle();
            LogPosition end = s.last(s.b);
            EventBatch ours = s.forger.eventBatch(TENANT, STREAM);
            assertRejected(s, Rejection.WRONG_SHARD, block(s, after(s, end, s.forger.eventBatch("neighbour", STREAM))));
            assertRejected(s, Rejection.MISROUTED, block(s, s.forger.batch(s.a.signer(), 2, end.term(), end, ours)));
            assertRejected(s, Rejection.MALFORMED,
                    block(s, after(s, end, new EventBatch(WireReader.MAX_NUMBER - 1, 0, ours.unsequenced()))));
            assertRejected(s, Rejection.BROKEN_CHAIN,
                    block(s, after(s, new LogPosition(end.term(), end.index(), Hash.ZERO), ours)));
        });
    }

    /** The gate has a quicker check for a tenant that it has passed before. */
    @Test
    void aRememberedTenantOnAnotherShard() {
        Stage.play(5, 2, s -> {
            s.operator.createTenant("neighbour", 1, _ -> {});
            s.settle();
            EventBatch theirs = s.forger.eventBatch("neighbour", STREAM);
            assertTrue(s.b.boot().engine().directory().belongs(1, theirs.unsequenced()));

            assertRejected(s, Rejection.WRONG_SHARD, block(s, after(s, s.last(s.b), theirs)));
        });
    }

    @Test
    void aLaterSectionOfAnotherShardOrWithAWrongVersion() {
        Stage.play(5, 2, s -> {
            s.operator.createTenant("wide", 2, _ -> {});
            s.settle();
            ShardRange range = s.world.history.directory().tenant("wide").shards();
            IntFunction<EventBatch> on = shard -> s.forger.eventBatch("wide",
                    IntStream.range(0, 99).mapToObj(n -> "s" + n)
                            .filter(name -> range.shardOf(name) == shard).findFirst().orElseThrow());
            EventBatch ours = on.apply(0);

            assertRejectedInEveryForm(s, Rejection.WRONG_SHARD, List.of(ours, on.apply(1)));
            assertRejectedInEveryForm(s, Rejection.MALFORMED,
                    List.of(ours, new EventBatch(WireReader.MAX_NUMBER - 1, 0, ours.unsequenced())));
            assertRejectedInEveryForm(s, Rejection.MALFORMED, List.of(ours, new EventBatch(0, 0, ours.unsequenced())));
            assertRejectedInEveryForm(s, Rejection.MALFORMED, List.of(ours));
            assertRejectedInEveryForm(s, Rejection.MALFORMED, Collections.nCopies(101, ours));
        });
    }

    private static void assertRejectedInEveryForm(Stage s, Rejection reason, List<EventBatch> sections) {
        LogPosition end = s.last(s.b);
        Sections body = new Sections(true, sections);
        assertRejected(s, reason, block(s, after(s, end, body)));
        assertRejected(s, reason, new Message.Append(0, end.term(), List.of(after(s, end, body))));
        assertRejected(s, reason, new Message.Copy(0, end.term(),
                s.forger.run(s.a.signer(), 0, end.term(), end, List.of(body, sections.getFirst()))));
    }

    @Test
    void aWrongTerm() {
        Stage.play(s -> {
            LogPosition end = s.last(s.e);
            assertRejected(s, Rejection.UNPROVEN_TERM, block(s,
                    s.forger.batch(s.a.signer(), 0, end.term() + 1, end, s.forger.eventBatch(TENANT, STREAM))));

            Message stale = block(s, next(s));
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
            assertRejected(s, Rejection.RETIRED_KEY, s.forger.block(stolen, List.of(next(s))));
        });
    }

    @Test
    void aKeyThatHasSignedTwoEntriesForOnePlace() {
        Stage.play(s -> {
            Message second = block(s, next(s));
            s.commit(s.a);
            s.settle();
            s.deliver(s.a, s.b, second);
            s.until("there is an alarm", () -> !s.b.boot().alarms().isEmpty());
            assertRejected(s, Rejection.EQUIVOCATION, block(s, next(s)));
            s.operator.revokeKey(s.a);
        });
    }

    @Test
    void aKeyThatIsCaughtEarlierInTheSameBlock() {
        Stage.play(s -> {
            SealedBatch second = next(s);
            s.commit(s.a);
            s.settle();
            LogPosition end = s.last(s.b);
            s.deliver(s.a, s.b, block(s, second, next(s)));
            s.until("there is an alarm", () -> !s.b.boot().alarms().isEmpty());
            assertEquals(end, s.last(s.b));
            s.operator.revokeKey(s.a);
        });
    }

    /** The long way finds that the second contradicts the first, and has another thread read that from the store. */
    @Test
    void anEntryThatWasTakenIsStoredBeforeALaterOneGoesTheLongWay() {
        Stage.play(s -> {
            s.settle();
            SealedBatch taken = next(s);
            s.world.history.tolerate(taken.first());
            Set<Boolean> wasStored = new HashSet<>();
            s.world.watch(new Watcher() {
                @Override
                public void offloading(Boot boot) {
                    if (boot.equals(s.b.boot()) && s.last(s.b).equals(taken.end())) {
                        wasStored.add(boot.store().slot(0, taken.firstIndex()) != null);
                    }
                }
            });
            s.isolate(s.b);
            s.deliver(s.a, s.b, block(s, taken, next(s)));
            s.until("there is an alarm", () -> !s.b.boot().alarms().isEmpty());
            assertEquals(Set.of(true), wasStored);
            s.endsDown();
        });
    }

    @Test
    void aRefusedEntryIsNeitherAckedNorFoundAfterARestartAndTheOthersGoOn() {
        Stage.play(5, 2, s -> {
            s.operator.createTenant("neighbour", 1, _ -> {});
            s.settle();
            SealedBatch good = next(s);
            s.world.history.tolerate(good.first());
            SealedBatch early = after(s, s.last(s.b), s.forger.eventBatch("neighbour", STREAM));
            SealedBatch late = after(s, good.last().position(), s.forger.eventBatch("neighbour", STREAM));
            Stage.Dam acks = s.dam((_, _, message) -> message instanceof Message.BlockAck);
            s.isolate(s.b);
            s.deliver(s.a, s.b, block(s, early, good, late));

            s.until("B acks", () -> !acks.held.isEmpty());
            assertEquals("{0, 2}", ((Message.BlockAck) acks.held.getFirst().message()).excluded().toString());
            assertEquals(2, s.b.boot().engine().counters().rejections().total(Rejection.WRONG_SHARD));
            s.b.cutPower();
            s.b.start();
            assertEquals(good.last().position(), s.last(s.b));
            s.endsDown();
        });
    }
}
