package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Passes;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.Watcher;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A node that cannot hear of a revocation honours the key for 30 s at most, or for a shorter repair-grace. */
class CutOffTest {
    private static final long GRACE = 10 * SECOND;
    private static final Shape SHAPE = shape(5);

    private static Shape shape(int nodes) {
        Shape plain = Shape.plain(nodes, 5, 1);
        return new Shape(nodes, 5, 1, plain.linkNanos(), plain.syncNanos(), plain.roomFrames(), GRACE / MILLI, false,
                false, false);
    }

    @Test
    void aMinorityStopsServingAKeyThatWasRevokedWithoutIt() {
        Stage.play(1, SHAPE, s -> {
            String token = s.commit().token();
            s.settle();
            s.isolate(s.d, s.e);
            s.run(GRACE / 2);
            assertInstanceOf(Reply.Page.class, s.ask(s.e, s.newRead(token)));
            s.operator.revokeCredential(s.key);
            s.run(GRACE);
            for (Machine node : List.of(s.d, s.e)) {
                assertRefused(s.ask(node, s.newRead(token)), ErrorCode.UNAVAILABLE);
                assertRefused(s.ask(node, new Request.Feed(s.key, Stage.TENANT, null, 0, 0, 1, 1)),
                        ErrorCode.UNAVAILABLE);
            }
            s.network.heal();
            s.settle();
            assertRefused(s.ask(s.e, s.newRead(token)), ErrorCode.UNAUTHENTICATED);
        });
    }

    @Test
    void nodesThatAreCutOffDoNotCallANewKeyUnknown() {
        for (int cut = 1; cut <= 2; cut++) {
            int nodes = cut;
            Stage.play(1, Shape.plain(5, 5, 1), s -> {
                String token = s.commit().token();
                s.settle();
                s.isolate(List.of(s.e, s.d).subList(0, nodes).toArray(Machine[]::new));
                Request read = readWithNewKey(s, token);
                for (int i = 0; i < 20; i++) {
                    assertRefused(s.ask(s.e, read), ErrorCode.BEHIND);
                }
                s.network.heal();
                s.settle();
                assertRefused(s.ask(s.e, foreignKey()), ErrorCode.UNAUTHENTICATED);
            });
        }
    }

    /** Each hears the other, which is half of its peers, and for a while takes it for a way to the directory. */
    @Test
    void norDoesAPairThatSharesAShard() {
        for (long after : new long[]{0, SECOND / 2, SECOND, 2 * SECOND}) {
            playWithDirectoryApart(s -> {
                String token = s.commit().token();
                s.run(3 * SECOND);
                s.isolate(s.a, s.b);
                Request read = readWithNewKey(s, token);
                s.run(after);
                assertRefused(s.ask(s.a, read), ErrorCode.BEHIND);
                s.network.heal();
                s.settle();
                s.run(2 * SECOND);
                long asked = s.world.scheduler.now();
                assertRefused(s.ask(s.a, foreignKey()), ErrorCode.UNAUTHENTICATED);
                assertTrue(s.world.scheduler.now() - asked < 6 * SECOND / 10, "a client still waits for it");
            });
        }
    }

    @Test
    void norDoesANodeBehindASlowPeer() {
        playWithDirectoryApart(s -> assertRefused(askBehindASlowPeer(s), ErrorCode.BEHIND));
    }

    /** A hears of the directory only through B, and learns late that B is cut off. */
    private static Reply askBehindASlowPeer(Stage s) {
        String token = s.commit().token();
        putBehindASlowPeer(s);
        s.isolate(s.a, s.b);
        return s.ask(s.a, readWithNewKey(s, token));
    }

    private static void putBehindASlowPeer(Stage s) {
        s.network.partition(List.of(s.a), s.allBut(s.a, s.b));
        s.network.lag(s.b, s.a, 500 * MILLI);
        s.run(5 * SECOND);
    }

    @Test
    void aNodeBehindASlowPeerStillRefusesAnotherClustersKey() {
        playWithDirectoryApart(s -> {
            putBehindASlowPeer(s);
            assertRefused(s.ask(s.a, foreignKey()), ErrorCode.UNAUTHENTICATED);
        });
    }

    @Test
    void anAnswerToAnEarlierQuestionRefusesNoNewKey() {
        playWithDirectoryApart(s -> {
            String token = s.commit().token();
            Stage.Dam answers = s.dam((_, _, message) -> message instanceof Message.CommitAnswer);
            s.dam((_, to, message) -> to == s.a.node && message instanceof Message.Deltas);
            Call earlier = s.send(s.a, foreignKey());
            s.run(60 * MILLI);
            Call later = s.send(s.a, readWithNewKey(s, token));
            s.run(10 * MILLI);
            answers.release();
            s.await(earlier);
            assertRefused(s.await(later), ErrorCode.BEHIND);
        });
    }

    @Test
    void aFloodOfUnknownKeysCostsEachNodeOneQuestionATick() {
        playWithDirectoryApart(s -> {
            int[] questions = new int[s.nodes.size() + 1];
            s.world.watch(new Watcher() {
                @Override
                public void sent(Boot from, int to, Message message) {
                    questions[from.node()] += message instanceof Message.CommitRequest ? 1 : 0;
                }
            });
            Request foreign = foreignKey();
            List<Call> calls = new ArrayList<>();
            for (int i = 0; i < 1000; i++) {
                s.nodes.forEach(node -> calls.add(s.send(node, foreign)));
                s.run(MILLI);
            }
            calls.forEach(call -> assertRefused(s.await(call), ErrorCode.UNAUTHENTICATED));
            int most = Arrays.stream(questions).max().orElseThrow();
            assertTrue(most > 0 && most <= 22, most + " questions in a second");
        });
    }

    private static void playWithDirectoryApart(Consumer<Stage> script) {
        Stage.play(1, Shape.plain(6, 3, 1), s -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.c, s.d, s.e));
            s.recover();
            script.accept(s);
        });
    }

    private static Request readWithNewKey(Stage s, String token) {
        AtomicReference<String> key = new AtomicReference<>();
        s.operator.issueCredential(List.of(), Stage.TENANT, key::set);
        s.until("the key is issued", () -> key.get() != null);
        return new Request.Read(key.get(), Stage.TENANT, "s", 0, 1, false, token);
    }

    /** Another cluster's, whose directory is longer. */
    private static Request foreignKey() {
        return new Request.Locate(Passes.newKey(new SecureRandom()).text(1 << 20), Stage.TENANT);
    }

    @Test
    void withTheDefaultGraceAMinorityAndAFrozenNodeStopWithinThirtySeconds() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            String token = s.commit().token();
            s.settle();
            s.e.boot().pause(true);
            s.isolate(s.d, s.e);
            s.run(20 * SECOND);
            assertInstanceOf(Reply.Page.class, s.ask(s.d, s.newRead(token)));
            s.run(9 * SECOND);
            s.e.boot().pause(false);
            for (Machine node : List.of(s.d, s.e)) {
                assertRefused(s.ask(node, s.newRead(token)), ErrorCode.UNAVAILABLE);
            }
            s.never(5 * SECOND, "either is current",
                    () -> s.d.boot().engine().isCurrent() || s.e.boot().engine().isCurrent());
        });
    }

    @Test
    void aNodeWhoseMachineWasSuspendedServesNoKeyThatWasRevokedMeanwhile() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            String token = s.commit().token();
            s.settle();
            assertInstanceOf(Reply.Page.class, s.ask(s.e, s.newRead(token)));
            s.e.boot().suspend();
            s.isolate(s.e);
            s.operator.revokeCredential(s.key);
            s.run(30 * SECOND);
            s.e.boot().pause(false);
            assertRefused(s.ask(s.e, s.newRead(token)), ErrorCode.UNAVAILABLE);
            s.never(5 * SECOND, "it is current", () -> s.e.boot().engine().isCurrent());
        });
    }

    @Test
    void onePeerThatClaimsToBeNearTheDirectoryKeepsNoReplicaServing() {
        Stage.play(1, SHAPE, s -> {
            String token = s.commit().token();
            s.settle();
            byte[] allIsWell = s.d.boot().engine().failureDetector().heartbeat(s.e.node);
            s.isolate(s.e);
            s.operator.revokeCredential(s.key);
            for (int i = 0; i < 2 * GRACE / (50 * MILLI); i++) {
                s.e.boot().engine().failureDetector().heard(Stage.peer(s.d.signer()), ByteBuffer.wrap(allIsWell));
                s.run(50 * MILLI);
            }
            assertRefused(s.ask(s.e, s.newRead(token)), ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void liarsThatCompleteAnotherGroupsMajorityKeepNoOtherShardServing() {
        Stage.play(1, shape(7), s -> {
            String token = s.commit().token();
            s.settle();
            List<Machine> inDirectory = s.nodes.stream()
                    .filter(node -> node.boot().engine().replica(Shards.DIRECTORY) != null).toList();
            Machine victim = inDirectory.stream().filter(node -> s.replica(node) != null).findFirst().orElseThrow();
            List<Machine> liars = inDirectory.stream().filter(node -> !node.equals(victim))
                    .sorted(Comparator.comparing(node -> s.replica(node) != null)).limit(2).toList();
            s.assume(s.replica(liars.getFirst()) == null);
            Map<Machine, byte[]> allIsWell = new LinkedHashMap<>();
            liars.forEach(liar -> allIsWell.put(liar,
                    liar.boot().engine().failureDetector().heartbeat(victim.node)));
            s.isolate(victim);
            s.operator.revokeCredential(s.key);
            for (int i = 0; i < 2 * GRACE / (50 * MILLI); i++) {
                allIsWell.forEach((liar, heartbeat) -> victim.boot().engine().failureDetector()
                        .heard(Stage.peer(liar.signer()), ByteBuffer.wrap(heartbeat)));
                s.run(50 * MILLI);
            }
            assertTrue(victim.boot().engine().isCurrent());
            assertRefused(s.ask(victim, s.newRead(token)), ErrorCode.UNAVAILABLE);
            assertRefused(s.ask(victim, new Request.Feed(s.key, Stage.TENANT, null, 0, 0, 1, 1)),
                    ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void aNodeThatHearsItsPeersButGetsNoOrdersStopsToo() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            String token = s.commit().token();
            s.settle();
            Machine deaf = s.e.boot().leads(Shards.DIRECTORY) ? s.d : s.e;
            s.dam((_, to, message) -> to == deaf.node && (message instanceof Message.Deltas
                    || (message instanceof Message.ForShard bound && bound.shard() == Shards.DIRECTORY)));
            s.operator.revokeCredential(s.key);
            s.run(30 * SECOND);
            assertRefused(s.ask(deaf, s.newRead(token)), ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void aNodeThatKnowsItsKeyIsRetiredServesNothing() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            String token = s.commit().token();
            s.settle();
            s.operator.order(Change.RemoveNode.byForce(s.e.node));
            s.run(SECOND);
            s.assume(s.e.boot().engine().directory().topology().node(s.e.node).removed());
            assertRefused(s.ask(s.e, s.newRead(token)), ErrorCode.UNAVAILABLE);

            s.d.boot().engine().learnKeyFloor(s.d.signer().keyCertificate().rank() + 1);
            s.run(200 * MILLI);
            assertRefused(s.ask(s.d, s.newRead(token)), ErrorCode.UNAVAILABLE);
            s.d.kill();
            s.d.start();
        });
    }

    @Test
    void timeSpentFrozenCountsTowardsTheGrace() {
        Stage.play(1, SHAPE, s -> {
            String token = s.commit().token();
            s.settle();
            s.e.boot().pause(true);
            s.isolate(s.e);
            s.operator.revokeCredential(s.key);
            s.run(GRACE - SECOND);
            s.e.boot().pause(false);
            s.run(SECOND + 100 * MILLI);
            assertRefused(s.ask(s.e, s.newRead(token)), ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void aNodeThatIsBackServesOnlyOnceItHasTheOrdersThatItMissed() {
        Stage.play(1, SHAPE, s -> {
            String token = s.commit().token();
            s.settle();
            s.isolate(s.e);
            s.operator.revokeCredential(s.key);
            s.run(GRACE + SECOND);
            Stage.Dam orders = s.dam((_, to, message) -> to == s.e.node && (message instanceof Message.Deltas
                    || (message instanceof Message.ForShard bound && bound.shard() == Shards.DIRECTORY)));
            s.network.heal();
            for (int i = 0; i < 100; i++) {
                s.run(GRACE / 200);
                assertRefused(s.ask(s.e, s.newRead(token)), ErrorCode.UNAVAILABLE);
            }
            orders.remove();
            s.settle();
            s.run(100 * MILLI);
            assertRefused(s.ask(s.e, s.newRead(token)), ErrorCode.UNAUTHENTICATED);
        });
    }

    @Test
    void aNodeWithNoShardsIsNotKeptInTouchByPeersThatAreCutOffWithIt() {
        Stage.play(1, shape(11), s -> {
            Machine spare = s.nodes.stream().filter(node -> s.replica(node) == null
                    && node.boot().engine().replica(Shards.DIRECTORY) == null).findAny().orElseThrow();
            Request confirm = new Request.Confirm(0);
            assertInstanceOf(Reply.Confirmation.class, s.ask(spare, confirm));
            int peer = spare.boot().engine().directory().peersOf(spare.node).keySet().iterator().next();
            s.isolate(spare, s.world.machine(peer));
            s.run(2 * GRACE);
            assertRefused(s.ask(spare, confirm), ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void aDirectoryWithoutALeaderStopsNoTokenRead() {
        Stage.play(1, SHAPE, s -> {
            String token = s.commit().token();
            s.settle();
            Stage.Dam directory = s.dam((_, _, message) -> message instanceof Message.ForShard bound
                    && bound.shard() == Shards.DIRECTORY);
            s.nodes.stream().filter(node -> node.boot().engine().replica(Shards.DIRECTORY).leads()).toList()
                    .forEach(Machine::kill);
            s.run(2 * GRACE);
            assertEquals(4, s.nodes.stream().filter(node -> node.boot() != null)
                    .filter(node -> s.ask(node, s.newRead(token)) instanceof Reply.Page).count());
            directory.remove();
        });
    }
}
