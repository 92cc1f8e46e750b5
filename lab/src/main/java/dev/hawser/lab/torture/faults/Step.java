package dev.hawser.lab.torture.faults;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.ShardStatus;
import dev.hawser.cli.InProcess;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.CliException;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.lab.torture.load.Caller;
import dev.hawser.lab.torture.load.Workload;
import dev.hawser.lab.torture.rig.Rig;
import dev.hawser.protocol.Shards;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** One fault in progress: what it can reach, its own random numbers, and its notes for the history. */
final class Step {
    private static final Duration ORDER_PATIENCE = Duration.ofMinutes(2);
    private static final Duration WRITE_PATIENCE = Duration.ofSeconds(60);

    /** A part of planned work, which lasts until the next. See {@link Line.Planned}. */
    private record Phase(long start, Set<Integer> https, boolean evicting) {}

    interface Condition {
        boolean holds() throws InterruptedException;
    }

    final Rig rig;
    final Admin admin;
    final Caller caller;
    final Workload workload;
    final Recorder recorder;
    final Disks disks;
    final SplittableRandom random;

    private final ClusterStatus before;
    final boolean alone;
    private final List<String> notes = Collections.synchronizedList(new ArrayList<>());
    private final List<Phase> phases = Collections.synchronizedList(new ArrayList<>());

    Step(Nemesis.Stage stage, Disks disks, ClusterStatus before, boolean alone, SplittableRandom random) {
        this.rig = stage.rig();
        this.admin = stage.admin();
        this.caller = stage.caller();
        this.workload = stage.workload();
        this.recorder = stage.recorder();
        this.disks = disks;
        this.before = before;
        this.alone = alone;
        this.random = random;
    }

    /** Members at random. The first is often the leader of the busiest shard, or of the directory. */
    List<Integer> victims(int count) {
        List<Integer> nodes = new ArrayList<>(rig.members());
        Collections.shuffle(nodes, random);
        int leader = before.shard(random.nextBoolean() ? 0 : Shards.DIRECTORY).leader();
        if (random.nextInt(3) == 0 && nodes.contains(leader)) {
            Collections.swap(nodes, 0, nodes.indexOf(leader));
        }
        return List.copyOf(nodes.subList(0, count));
    }

    /** One or two members: a minority of every shard. */
    List<Integer> minority() {
        return victims(1 + random.nextInt(2));
    }

    /** The member that led the most shards as the step began. */
    int busiestLeader() {
        return Collections.max(rig.members(), Comparator
                .comparingLong(node -> before.shards().stream().filter(shard -> shard.leader() == node).count()));
    }

    /** The shard's leader as the step began, if it had one. */
    int leaderOrAny(int shard) {
        int leader = before.shard(shard).leader();
        return rig.members().contains(leader) ? leader : busiestLeader();
    }

    /** A shard that the node led as the step began, or the first. */
    int shardLedBy(int node) {
        return before.shards().stream().filter(shard -> shard.leader() == node).map(ShardStatus::id).findFirst()
                .orElse(0);
    }

    int replicaOf(int shard) {
        List<Integer> replicas = before.shard(shard).placement().current();
        return replicas.get(random.nextInt(replicas.size()));
    }

    /** Lets a fault last: from less than the failure timeout, to long enough for everything to settle around it. */
    void linger() throws InterruptedException {
        int millis = random.nextInt(4) == 0 ? random.nextInt(50, 900) : random.nextInt(1500, 4000);
        note("for " + millis + " ms");
        Thread.sleep(millis);
    }

    /** Lets a fault last that must not stop the main job: the shards must take writes, and again a while later. */
    void lingerWithWrites() throws IOException, InterruptedException {
        requireWrites();
        linger();
        requireWrites();
    }

    void requireWrites() throws IOException, InterruptedException {
        workload.requireWrites(WRITE_PATIENCE);
    }

    /** For a fault that must not stop the main job, though another beside it may. */
    void lingerWithWritesIfAlone() throws IOException, InterruptedException {
        if (alone) {
            lingerWithWrites();
        } else {
            linger();
        }
    }

    /** Runs an operator's command until it succeeds. With no other fault under way, it must do so at once. */
    void operate(String... command) throws InterruptedException {
        long start = System.nanoTime();
        while (true) {
            try {
                new InProcess(rig.cluster.adminProfile()).run("", command);
                note("'%s' took %d ms".formatted(String.join(" ", command), (System.nanoTime() - start) / 1_000_000));
                return;
            } catch (CliException e) {
                if (alone || System.nanoTime() - start > ORDER_PATIENCE.toNanos()) {
                    throw CliException.failed("'" + String.join(" ", command) + "' did not finish: " + e.getMessage());
                }
                Thread.sleep(500);
            }
        }
    }

    /** All that follows is work that must fail no call of the Java client, nor one over HTTPS at any member but these. */
    void beginPlannedWork(List<Integer> butHttpsAt) {
        beginPhase(butHttpsAt, false);
    }

    /** The node is about to be cut off while it leads. */
    void beginEviction(int node) {
        beginPhase(List.of(node), true);
    }

    /** The work goes on, and HTTPS calls at this node are judged too from when it says that it is ready. */
    void goOnOnceReady(int node) throws InterruptedException {
        await("node " + node + " is not ready", () -> caller.isReady(rig.advertised(node)));
        beginPlannedWork(List.of());
    }

    void await(String otherwise, Condition condition) throws InterruptedException {
        long start = System.nanoTime();
        while (!condition.holds()) {
            if (System.nanoTime() - start > Nemesis.RECOVERY_LIMIT.toNanos()) {
                throw CliException.failed(otherwise);
            }
            Thread.sleep(50);
        }
    }

    private void beginPhase(List<Integer> butHttpsAt, boolean evicting) {
        phases.add(new Phase(recorder.now(),
                rig.members().stream().filter(node -> !butHttpsAt.contains(node)).collect(Collectors.toSet()),
                evicting));
    }

    /** Waits for the calls that began during such work, so that the next fault cannot be blamed for them. */
    void endPlannedWork(String work) throws InterruptedException {
        long end = recorder.now();
        if (alone && !phases.isEmpty()) {
            caller.awaitCallsBefore(end);
            boolean deposed = mayHaveHadElections();
            for (Phase phase : phases.reversed()) {
                recorder.add(new Line.Planned(phase.start, end, work, phase.https, deposed, phase.evicting));
                end = phase.start;
            }
        }
    }

    /** A hand-over is no election. The count of a node that has left, or does not answer, may have risen. */
    private boolean mayHaveHadElections() {
        try {
            return !electionsWon(admin.survey()).equals(electionsWon(before));
        } catch (CliException noStatus) {
            return true;
        }
    }

    private static Map<Integer, Long> electionsWon(ClusterStatus status) {
        return status.reports().values().stream().filter(report -> report.electionsWon() > 0)
                .collect(Collectors.toMap(NodeStatus::node, NodeStatus::electionsWon));
    }

    /** The node's removal may be ordered from now on. */
    void mayRemove(int node) {
        rig.leaving(node);
        caller.expectToLose(rig.advertised(node));
    }

    void aimAtEveryone() {
        caller.aimAt(rig.everyone().stream().map(rig::target).toList());
    }

    /** Does what the manual asks of HTTPS callers once a key is retired or the authority has changed. */
    void renewHttpsTrust() throws IOException {
        caller.renewHttpsTrust(rig.cluster.dir());
    }

    void note(Object what) {
        notes.add(String.valueOf(what));
    }

    String notes() {
        return String.join(" ", notes);
    }
}
