package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.records.Change;
import dev.hawser.engine.loop.Settings;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * How long the slowest shard has no leader after a fault, under load, among nodes whose frames are by turns up
 * to 3 and 30 ms late, as those of full machines are. A term with no winner would cost 600 ms or more. The times are simulated. {@code -Dfailovers=200} plays more, and prints their spread.
 */
class FailoverTest {
    private static final int SHARDS = 34;
    private static final int PLAYS = Integer.getInteger("failovers", 4);
    private static final Shape SHAPE = new Shape(5, 5, SHARDS, 500 * MICRO, MILLI, 64,
            Settings.DEFAULT_REPAIR_GRACE_MILLIS, false, true, true);

    @Test
    void aKilledLeaderIsReplacedWithoutATimeout() {
        assertSlowest("killed", 550, _ -> {}, (_, leader) -> leader.kill());
    }

    @Test
    void soIsOneThatIsRemovedWhileItRuns() {
        assertSlowest("removed", 550, _ -> {},
                (s, leader) -> s.operator.order(Change.RemoveNode.byForce(leader.node)));
    }

    @Test
    void aFrozenLeaderCostsOnlyItsSilence() {
        assertSlowest("frozen", 700, _ -> {}, (_, leader) -> leader.boot().pause(true));
    }

    @Test
    void threeSurvivorsAgreeAsSoon() {
        assertSlowest("second killed", 550, s -> {
            s.e.kill();
            s.run(2 * SECOND);
        }, (_, leader) -> leader.kill());
    }

    @Test
    void aMemberThatIsCatchingUpAfterARestartHoldsUpNobody() {
        assertSlowest("killed beside a restart", 550, s -> {
            s.e.kill();
            s.run(2 * SECOND);
            s.e.start();
            s.run(s.world.dice.nextLong(400 * MILLI));
        }, (_, leader) -> leader.kill());
    }

    @Test
    void norDoesOneThatFellBehindAndIsNowNeeded() {
        assertSlowest("killed beside a laggard", 1000, s -> {
            s.d.kill();
            Stage.Dam entries = s.dam((_, to, message) -> to == s.e.node && (message instanceof Message.Entries
                    || message instanceof Message.Append || message instanceof Message.Copy));
            s.run(2 * SECOND);
            entries.remove();
        }, (_, leader) -> leader.kill());
    }

    private static void assertSlowest(String name, long limitMillis, Consumer<Stage> before,
            BiConsumer<Stage, Machine> fault) {
        List<Long> millis = new ArrayList<>();
        Stage.play(PLAYS, SHAPE, s -> {
            Load load = new Load(s);
            s.run(500 * MILLI);
            before.accept(s);
            fault.accept(s, s.a);
            millis.add(longestGap(s) / MILLI);
            load.on = false;
            s.endsDown();
        });
        List<Long> sorted = millis.stream().sorted().toList();
        String spread = name + ": median " + sorted.get(PLAYS / 2) + ", p90 " + sorted.get(PLAYS * 9 / 10) + ", most "
                + sorted.getLast() + " ms";
        if (Integer.getInteger("failovers") != null) {
            System.out.println(spread + " in play " + (millis.indexOf(sorted.getLast()) + 1));
        }
        assertTrue(sorted.getLast() <= limitMillis, spread);
    }

    /** The time until every shard has had another leader than A that takes appends. */
    private static long longestGap(Stage s) {
        List<Machine> others = s.allBut(s.a);
        Set<Integer> waiting = new HashSet<>(IntStream.range(0, SHARDS).boxed().toList());
        // A removal begins when the first member hears of it.
        s.until("A is gone", () -> s.a.boot() == null || s.a.boot().isPaused()
                || others.stream()
                        .anyMatch(node -> node.boot().engine().directory().topology().node(s.a.node).removed()));
        long start = s.world.scheduler.now();
        s.until("every shard has a leader that is ready", () -> {
            waiting.removeIf(shard -> others.stream().anyMatch(node -> takesProposals(node, shard)));
            return waiting.isEmpty();
        });
        return s.world.scheduler.now() - start;
    }

    private static boolean takesProposals(Machine node, int shard) {
        Replica replica = node.boot() == null ? null : node.boot().engine().replica(shard);
        return replica != null && replica.takesProposals();
    }

    /** Appends to all shards, and the nodes' hiccups. */
    private static final class Load {
        private final Stage s;
        private String key;
        boolean on = true;

        Load(Stage s) {
            this.s = s;
            s.operator.createTenant("wide", SHARDS, issued -> key = issued);
            s.until("the tenant exists", () -> key != null);
            s.nodes.forEach(node -> s.network.lag(node, 3 * MILLI));
            s.nodes.forEach(this::hiccup);
            append();
        }

        private void append() {
            String stream = "s" + s.world.dice.nextInt(200);
            int shard = s.world.history.directory().tenant("wide").shards().shardOf(stream);
            s.nodes.stream().filter(node -> takesProposals(node, shard) && !node.boot().isPaused())
                    .forEach(node -> s.send(node, new Request.Append(key, "wide", stream, Request.Append.ANY_VERSION,
                            s.newAppend().events())));
            if (on) {
                s.world.scheduler.after(MILLI, this::append);
            }
        }

        private void hiccup(Machine node) {
            s.world.scheduler.after(s.world.dice.nextLong(300 * MILLI), () -> {
                if (on) {
                    s.network.lag(node, s.world.dice.nextInt(4) == 0 ? 30 * MILLI : 3 * MILLI);
                    hiccup(node);
                }
            });
        }
    }
}
