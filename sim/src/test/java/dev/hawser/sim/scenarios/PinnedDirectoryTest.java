package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Eras;
import dev.hawser.engine.loop.Settings;
import dev.hawser.peer.message.Delta;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node's copy of the directory is worth when it starts from the genesis, or rests on one peer's word. */
class PinnedDirectoryTest {
    private static Message.Deltas falseHistory(Stage s, LogPosition after, int length, List<Signer> majority) {
        List<Delta> deltas = new ArrayList<>();
        LogPosition last = after;
        while (deltas.size() < length) {
            Entry entry = new Entry(s.world.cluster(), DIRECTORY, Math.max(1, last.term()), last.index() + 1,
                    last.hash(),
                    new EventBatch(last.index() + 1, 0, new UnsequencedAppend(Id128.ZERO, "", "directory", Id128.ZERO,
                            List.of(Event.binary("false", "", new byte[1])))));
            last = entry.position();
            CheckpointBody body = new CheckpointBody(DIRECTORY, last, 0);
            deltas.add(new Delta(List.of(entry), new Checkpoint(body,
                    majority.stream().map(key -> key.seal(body.digest(s.world.cluster()))).toList())));
        }
        return new Message.Deltas(deltas);
    }

    /** The false history ends before the pin, or runs past it. The check of P2 fails if any of it is applied. */
    @ParameterizedTest
    @ValueSource(ints = {2, 60})
    void aPeerWithAPastMajoritysKeysCannotGiveAnEmptiedNodeAFalseHistory(int length) {
        Stage.play(s -> {
            Message lie = falseHistory(s, LogPosition.origin(s.world.cluster(), DIRECTORY), length,
                    List.of(s.a.signer(), s.b.signer(), s.c.signer()));
            s.rotate(s.a, s.b, s.c);
            s.settle();
            s.run(SECOND);
            s.e.wipe();
            Stage.Dam truth = s.dam((_, to, message) -> to == s.e.node && message instanceof Message.Deltas);
            Stage.Dam asked = s.dam((from, to, message) -> from.node() == s.e.node && to == s.d.node
                    && message instanceof Message.Pull);
            s.e.start();
            s.until("E asks D", () -> !asked.held.isEmpty());
            s.deliver(s.d, s.e, lie);
            s.run(SECOND);
            assertEquals(0, s.e.boot().engine().directory().version());
            assertRefused(s.ask(s.e, new Request.Confirm(0)), ErrorCode.UNAVAILABLE);

            truth.remove();
            s.until("E has the true history, while D goes on lying", () -> {
                if (!asked.held.isEmpty()) {
                    asked.held.clear();
                    s.deliver(s.d, s.e, lie);
                }
                return s.e.boot().engine().directory().version() == s.world.history.directory().version();
            });
        });
    }

    /** The false copy is the longer, so no peer is ahead of it, and it never hears of the revocation. */
    @Test
    void aNodeWithAFalseCopyStopsServingAndAnEmptyDiskMendsIt() {
        Stage.play(s -> {
            String token = s.commit().token();
            s.settle();
            List<Signer> stolen = List.of(s.a.signer(), s.b.signer(), s.c.signer());
            s.isolate(s.e);
            s.rotate(s.a, s.b, s.c);
            s.operator.revokeCredential(s.key);
            s.until("it is revoked", s.operator::isIdle);
            Message.Deltas lie = falseHistory(s, s.e.boot().engine().directory().position(), 60, stolen);
            lie.deltas().forEach(delta -> s.world.history.tolerate(delta.entries().getFirst(), s.e,
                    stolen.stream().map(Stage::peer).toList()));
            s.network.deliver(Stage.peer(stolen.getFirst()), s.e.boot(), s.forger.frame(lie));
            s.run(SECOND);
            assertEquals(lie.deltas().getLast().checkpoint().body().position(),
                    s.e.boot().engine().directory().position());

            s.network.heal();
            s.run(Settings.CUT_OFF_MILLIS * MILLI);
            assertRefused(s.ask(s.e, s.newRead(token)), ErrorCode.UNAVAILABLE);
            assertRefused(s.ask(s.e, new Request.Confirm(0)), ErrorCode.UNAVAILABLE);
            assertTrue(s.e.boot().alarms().getFirst().contains("different histories of the directory"));
            KnownBug.shows("E has the true directory", () -> s.until("E has the true directory",
                    () -> s.e.boot().engine().directory().position().equals(s.world.history.directory().position())));
            s.e.wipe();
            s.e.start();
        });
    }

    /** Its checkpoint is by keys that the real authority enrolled, and it would remove every node. */
    @Test
    void aMemberCannotGiveItsPeersTheEraOfADrill() {
        Stage.play(s -> {
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.setArchive();
            s.recover();
            archivist.flushAll();
            s.settle();
            archivist.flushAll();
            Delta era = archivist.found().deltas().getLast();
            Directory copy = s.e.boot().engine().directory();
            assertTrue(copy.isNext(era));
            s.deliver(s.d, s.e, new Message.Deltas(List.of(era)));
            s.run(SECOND);
            assertEquals(Eras.NONE, copy.eras());
        });
    }

    @Test
    void aNodeWithNoShardsShowsARevokedKeyNoTenantOnOnePeersWord() {
        Stage.play(1, Shape.plain(11, 5, 1), s -> {
            Machine spare = s.nodes.stream().filter(node -> s.replica(node) == null
                    && node.boot().engine().replica(DIRECTORY) == null).findAny().orElseThrow();
            Machine liar = s.world
                    .machine(spare.boot().engine().directory().peersOf(spare.node).keySet().iterator().next());
            byte[] allIsWell = liar.boot().engine().failureDetector().heartbeat(spare.node);
            String key = s.world.keys.adminKey();
            s.isolate(spare);
            s.operator.revokeCredential(key);
            for (int i = 0; i < 40 * SECOND / (50 * MILLI); i++) {
                spare.boot().engine().failureDetector().heard(Stage.peer(liar.signer()), ByteBuffer.wrap(allIsWell));
                s.run(50 * MILLI);
            }
            Reply aboutNobody = s.ask(spare, new Request.Locate(key, "nobody"));
            assertRefused(aboutNobody, ErrorCode.MISROUTED, ErrorCode.UNAVAILABLE);
            assertEquals(aboutNobody, s.ask(spare, new Request.Locate(key, Stage.TENANT)));
            assertEquals(aboutNobody,
                    s.ask(spare, new Request.Read(key, Stage.TENANT, Stage.STREAM, 0, 1, false, null)));
            assertFalse(spare.boot().engine().mayShowTenants());
            assertInstanceOf(Reply.RoutesProof.class, s.ask(spare, new Request.ProveRoutes(0)));
        });
    }

    @Test
    void aNodeThatIsEnrolledAgainServesNothingUntilItHasHeardOfItsRevocation() {
        Stage.play(s -> {
            String token = s.commit().token();
            s.settle();
            s.isolate(s.e);
            s.operator.revokeKey(s.e);
            s.until("it is revoked", s.operator::isIdle);
            s.operator.reenrol(s.e);
            s.run(200 * MILLI);
            assertRefused(s.ask(s.e, s.newRead(token)), ErrorCode.UNAVAILABLE);
            s.network.heal();
            s.read(s.e, token);
        });
    }
}
