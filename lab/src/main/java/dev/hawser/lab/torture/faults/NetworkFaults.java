package dev.hawser.lab.torture.faults;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.lab.attack.Forgeries;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.rig.Network;
import dev.hawser.protocol.Shards;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;

final class NetworkFaults {
    private static final int FORGING_SECONDS = 3;
    private static final int FORGERIES_A_SECOND = 1000;

    private NetworkFaults() {}

    static void partition(Step step) throws InterruptedException {
        Set<Integer> side = Set.copyOf(step.minority());
        step.note(side);
        step.rig.network.set((from, to) -> side.contains(from) == side.contains(to) ? 0 : Network.CUT);
        long start = step.recorder.now();
        step.linger();
        step.recorder.add(new Line.Fence(Line.Fence.Kind.MINORITY, start, step.recorder.now(), side));
        heal(step, side);
    }

    /** Cuts some pairs, so that nodes disagree on who is there. */
    static void partial(Step step) throws InterruptedException {
        List<Integer> nodes = step.victims(Genesis.DEFAULT_REPLICAS);
        Set<List<Integer>> cut = new LinkedHashSet<>();
        if (step.random.nextBoolean()) {
            // Two pairs, and one node as a bridge between them.
            nodes.subList(0, 2).forEach(a -> nodes.subList(3, 5).forEach(b -> cut.add(List.of(a, b))));
        } else {
            nodes.subList(1, step.random.nextInt(2, 5)).forEach(other -> cut.add(List.of(nodes.getFirst(), other)));
        }
        step.note(cut);
        step.rig.network.set(
                (from, to) -> cut.contains(List.of(from, to)) || cut.contains(List.of(to, from)) ? Network.CUT : 0);
        step.linger();
        heal(step, Set.of(nodes.getFirst()));
    }

    static void oneWay(Step step) throws InterruptedException {
        Set<Integer> side = Set.copyOf(step.minority());
        boolean mute = step.random.nextBoolean();
        step.note(side + (mute ? " mute" : " deaf"));
        step.rig.network.set((from, to) -> side.contains(from) == mute && side.contains(to) != mute ? Network.CUT : 0);
        step.linger();
        heal(step, side);
    }

    /** Each direction between two nodes gets its own delay, so frames overtake each other by other routes. */
    static void delay(Step step) throws InterruptedException {
        Set<Integer> slow = Set.copyOf(step.random.nextBoolean() ? step.minority() : step.rig.everyone());
        long[] delays = step.random.longs(101, 0, TimeUnit.MILLISECONDS.toNanos(step.random.nextInt(20, 500)))
                .toArray();
        step.note(slow + " by up to " + Arrays.stream(delays).max().orElseThrow() / 1_000_000 + " ms");
        step.rig.network.set(
                (from, to) -> slow.contains(from) || slow.contains(to) ? delays[(from * 13 + to) % delays.length] : 0);
        step.linger();
        step.rig.network.heal();
    }

    /** The nodes lie in three regions, 30 and 70 ms apart, and the leaders are ordered into one node's zone. */
    static void regions(Step step) throws IOException, InterruptedException {
        List<Integer> nodes = step.victims(step.rig.members().size());
        IntUnaryOperator region = node -> Math.floorMod(nodes.indexOf(node), 3);
        step.note("dealt " + nodes);
        step.rig.network.set((from, to) -> region.applyAsInt(from) == region.applyAsInt(to)
                ? 0
                : TimeUnit.MILLISECONDS.toNanos(region.applyAsInt(from) + region.applyAsInt(to) == 1 ? 15 : 35));
        step.operate("cluster", "prefer-leaders", step.rig.advertised(step.victims(1).getFirst()).zone());
        step.lingerWithWritesIfAlone();
        step.operate("cluster", "prefer-leaders");
        step.rig.network.heal();
    }

    /** The busiest shard's leader gets its heartbeats out promptly, and its entries only slowly. */
    static void choke(Step step) throws IOException, InterruptedException {
        int node = step.leaderOrAny(0);
        int bytesPerSecond = step.random.nextInt(10_000, 50_000);
        step.note(List.of(node) + " to " + bytesPerSecond + " bytes a second");
        step.rig.network.choke(node, bytesPerSecond);
        step.lingerWithWritesIfAlone();
        heal(step, Set.of(node));
    }

    /** Breaks connections with requests and replies in them, clients' too. */
    static void reset(Step step) throws InterruptedException {
        Set<Integer> nodes = Set.copyOf(step.minority());
        step.note(nodes);
        for (int times = step.random.nextInt(1, 6); times > 0; times--) {
            step.rig.network.reset(nodes);
            Thread.sleep(step.random.nextInt(500));
        }
    }

    /** Its peers still hear the leader, so no election is forced. */
    static void blockClientPort(Step step) throws IOException, InterruptedException {
        int node = step.busiestLeader();
        step.note(List.of(node));
        step.rig.network.blockClientPort(node);
        step.lingerWithWrites();
        heal(step, Set.of(node));
    }

    /** A node is killed, and its keys send its peers made-up entries. They must count them, and go on taking writes. */
    static void forge(Step step) throws IOException, InterruptedException {
        List<Integer> stolen = step.victims(1);
        int node = stolen.getFirst();
        step.note(stolen);
        ProcessFaults.crash(step, stolen);
        step.requireWrites();
        ClusterStatus before = step.admin.survey();
        long sent = Forgeries.sendFor(FORGING_SECONDS, FORGERIES_A_SECOND, step.rig.cluster.node(node).config(),
                before.topology(), peer -> step.rig.listening(peer).peer());
        step.requireWrites();
        long rejected = rejectedFrom(node, step.admin.survey()) - rejectedFrom(node, before);
        step.recorder.add(new Line.Forged(node, sent, rejected));
        step.note("%,d of %,d rejected".formatted(rejected, sent));
        ProcessFaults.restart(step, stolen);
        if (rejected <= 0
                && before.topology().hostedShards(node).stream().anyMatch(shard -> shard != Shards.DIRECTORY)) {
            throw CliException.failed("no forged frame was counted");
        }
        Changes.restoreAll(step);
    }

    private static long rejectedFrom(int node, ClusterStatus status) {
        return status.reports().values().stream()
                .flatMap(report -> report.rejectedFrom().getOrDefault(node, Map.of()).values().stream())
                .mapToLong(count -> count).sum();
    }

    /** What was held arrives late, or is lost with its connection. */
    private static void heal(Step step, Set<Integer> side) {
        if (step.random.nextInt(3) == 0) {
            step.note("then reset");
            step.rig.network.reset(side);
        }
        step.rig.network.heal();
    }
}
