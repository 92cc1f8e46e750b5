package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.scenarios.Stage.peer;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.engine.Engine;
import dev.hawser.engine.loop.Counters;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Ration;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Run;
import dev.hawser.sim.world.Shape;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** C, which does not lead, sends B entries. Only the signature checks that they waste count against its key. */
class RationTest {
    private static final int MORE_THAN_A_BURST = Ration.BURST + Ration.PER_SECOND;

    @Test
    void badSignaturesSpendOnlyTheirKeysRationAndTimeRestoresIt() {
        play(s -> {
            Run forged = new Run(next(s).entries(), s.c.signer().seal(Hash.ZERO));
            Stream.generate(() -> forged).limit(Ration.BURST).forEach(run -> send(s, run));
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
            List<Run> runs = Stream.generate(() -> next(s)).limit(MORE_THAN_A_BURST).toList();
            List<Seal> seals = s.c.signer().seal(runs.stream().map(run -> run.last().hash()).toList());
            refuseAll(s, IntStream.range(0, runs.size()).mapToObj(i -> new Run(runs.get(i).entries(), seals.get(i)))
                    .toList());
            assertFalse(rationed(s));
        });
    }

    private static void play(Consumer<Stage> script) {
        Stage.play(1, Shape.plain(5, 5, 1), script);
    }

    private static Run next(Stage s) {
        return s.forger.run(s.c.signer(), 0, s.last(s.a).term(), s.last(s.a), s.forger.batch(TENANT, STREAM));
    }

    private static void send(Stage s, Run run) {
        s.deliver(s.c, s.b, new Message.Append(0, run.first().term(), List.of(run)));
    }

    private static void refuseAll(Stage s, List<Run> runs) {
        runs.forEach(run -> send(s, run));
        s.until("B refuses them all",
                () -> s.b.boot().engine().counters().rejections().total(Rejection.NOT_LEADER) == runs.size());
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
