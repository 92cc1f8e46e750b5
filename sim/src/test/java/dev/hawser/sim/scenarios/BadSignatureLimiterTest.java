package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.scenarios.Stage.peer;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.engine.Engine;
import dev.hawser.engine.loop.Counters;
import dev.hawser.peer.gate.BadSignatureLimiter;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.sim.world.Shape;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** C, which does not lead, sends B entries. Only the signature checks that they waste count against its key. */
class BadSignatureLimiterTest {
    private static final int MORE_THAN_A_BURST = BadSignatureLimiter.BURST + BadSignatureLimiter.PER_SECOND;

    @Test
    void badSignaturesSpendOnlyTheirKeysRationAndTimeRestoresIt() {
        play(s -> {
            SealedBatch forged = new SealedBatch(next(s).entries(), s.c.signer().seal(Hash.ZERO));
            Stream.generate(() -> forged).limit(BadSignatureLimiter.BURST).forEach(batch -> send(s, batch));
            assertFalse(rationed(s));
            send(s, forged);
            assertTrue(rationed(s));
            assertFalse(drops(s, peer(s.a.signer())));
            assertFalse(drops(s, new Peer(s.c.node, peer(s.c.signer()).keyRank() + 1)));
            s.run(MILLI);
            assertFalse(rationed(s));
        });
    }

    @Test
    void goodSignaturesSpendItIfTheReplicaRefusesWhatTheySeal() {
        play(s -> {
            refuseAll(s, Stream.generate(() -> next(s)).limit(MORE_THAN_A_BURST).toList());
            assertTrue(rationed(s));
        });
    }

    /** As from a leader of many shards that has yet to learn that it was deposed. */
    @Test
    void refusalsThatShareOneSignatureDoNot() {
        play(s -> {
            List<SealedBatch> batches = Stream.generate(() -> next(s)).limit(MORE_THAN_A_BURST).toList();
            List<Seal> seals = s.c.signer().seal(batches.stream().map(batch -> batch.last().hash()).toList());
            refuseAll(s,
                    IntStream.range(0, batches.size())
                            .mapToObj(i -> new SealedBatch(batches.get(i).entries(), seals.get(i)))
                            .toList());
            assertFalse(rationed(s));
        });
    }

    /** Shard 0 is B's to refuse, and shard 1 the gate's. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRefusedBlockSpendsOneCheckHoweverManyEntriesItHas(int shard) {
        play(s -> {
            for (int sent = 0; sent < MORE_THAN_A_BURST; sent++) {
                s.deliver(s.c, s.b, s.forger.block(s.c.signer(), Collections.nCopies(2, s.forger.batch(s.c.signer(),
                        shard, s.last(s.a).term(), s.last(s.a), s.forger.eventBatch(TENANT, STREAM)))));
                if (sent == BadSignatureLimiter.BURST - 1) {
                    s.b.boot().drain();
                    assertFalse(rationed(s));
                }
            }
            s.b.boot().drain();
            assertTrue(rationed(s));
        });
    }

    private static void play(Consumer<Stage> script) {
        Stage.play(1, Shape.plain(5, 5, 1), script);
    }

    private static SealedBatch next(Stage s) {
        return s.forger.batch(s.c.signer(), 0, s.last(s.a).term(), s.last(s.a), s.forger.eventBatch(TENANT, STREAM));
    }

    private static void send(Stage s, SealedBatch batch) {
        s.deliver(s.c, s.b, new Message.Append(0, batch.first().term(), List.of(batch)));
    }

    private static void refuseAll(Stage s, List<SealedBatch> batches) {
        batches.forEach(batch -> send(s, batch));
        s.until("B refuses them all",
                () -> s.b.boot().engine().counters().rejections().total(Rejection.NOT_LEADER) == batches.size());
    }

    private static boolean rationed(Stage s) {
        return drops(s, peer(s.c.signer()));
    }

    private static boolean drops(Stage s, Peer from) {
        Engine engine = s.b.boot().engine();
        long before = engine.counters().get(Counters.Kind.FRAMES_RATIONED);
        engine.offer(from, ByteBuffer.wrap(s.forger.frame(new Message.Probe(0, 0))));
        return engine.counters().get(Counters.Kind.FRAMES_RATIONED) > before;
    }
}
