package dev.hawser.lab.torture.faults;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Parallel;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.rig.Network;
import dev.hawser.lab.torture.rig.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A fixed list of faults, on a cluster of the size that it needs. */
public enum Scenario {
    /** One fault of each main sort, on a small cluster. */
    QUICK(5, 8, 100),
    /** Any two nodes killed, all five, a partition, emptied disks and old disks. */
    CRASHES(5, 64, 1000),
    /** Every key rotates, and then a leader is removed, each while the proxies hold 50,000 TLS records. */
    FRAMES_IN_FLIGHT(15, 4096, 3000),
    /** 300 shards move during a rotation, while two nodes and half of the client's requests get the news late. */
    MOVES(15, 4096, 2000),
    /** Nodes archive and trim; the store fails and lies; replicas start from it; and the cluster is restored from it. */
    ARCHIVE(6, 8, 200),
    /** The operator's procedures, some of them beside a fault or each other; and every disk is put back. */
    OPERATIONS(6, 16, 200);

    private static final int HELD_RECORDS = 50_000;
    private static final int ZONES = 5;
    private static final int MOVED_SHARDS = 300;
    private static final Duration LATE = Duration.ofSeconds(2);
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(8);

    public final int nodes;
    public final int shards;
    public final int rate;

    Scenario(int nodes, int shards, int rate) {
        this.nodes = nodes;
        this.shards = shards;
        this.rate = rate;
    }

    /** Its name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** The faults of one step happen at once. */
    List<List<Nemesis.Named>> steps(Rig rig) {
        return switch (this) {
            case QUICK -> Stream.of(FaultKind.PARTITION, FaultKind.STALLED_MAJORITY, FaultKind.KILL_TWO,
                    FaultKind.ROTATE, FaultKind.MOVE, FaultKind.OLD_DISK, FaultKind.REVOKE_KEYS)
                    .filter(kind -> kind.possibleOn(rig))
                    .map(Nemesis.Named::of).map(List::of).toList();
            case CRASHES -> Stream.concat(everyPair(rig.members()),
                    Stream.of(FaultKind.KILL_ALL, FaultKind.PARTITION, FaultKind.PARTITION, FaultKind.EMPTY_DISK,
                            FaultKind.OLD_DISK, FaultKind.KILL_ALL_BAD_DISKS).map(Nemesis.Named::of))
                    .map(List::of).toList();
            case FRAMES_IN_FLIGHT -> List.of(
                    List.of(new Nemesis.Named("rotate-in-flight",
                            Scenario::rotateWithFramesHeld)),
                    List.of(new Nemesis.Named("remove-in-flight", Scenario::removeWithFramesHeld)));
            case ARCHIVE -> Stream
                    .concat(Stream.of(new Nemesis.Named("many-volumes", FaultKind.planned(ArchiveFaults::flushOften))),
                            Stream.of(FaultKind.LOST_STORE, FaultKind.FLUSH, FaultKind.LYING_STORE,
                                    FaultKind.FULL_STORE, FaultKind.SLOW_STORE, FaultKind.HUNG_STORE,
                                    FaultKind.ODD_STORE,
                                    FaultKind.EMPTY_DISK, FaultKind.FLUSH, FaultKind.MOVE, FaultKind.KILL_ALL)
                                    .filter(kind -> kind.possibleOn(rig)).map(Nemesis.Named::of))
                    .map(List::of).toList();
            case OPERATIONS -> Stream.concat(
                    Stream.of(FaultKind.MOVE, FaultKind.DRAIN).map(work -> List.of(work, FaultKind.PARTIAL_PARTITION)),
                    Stream.of(FaultKind.MOVE, FaultKind.ROTATE, FaultKind.ROTATE_AUTHORITY, FaultKind.REPAIR,
                            FaultKind.REVOKE_CUT_OFF, FaultKind.VOUCH, FaultKind.FORGED_FRAMES, FaultKind.RETIRE,
                            FaultKind.ADD, FaultKind.EVICT, FaultKind.ADD, FaultKind.RACING_ORDERS,
                            FaultKind.RACING_ORDERS).map(List::of))
                    .map(kinds -> kinds.stream().map(Nemesis.Named::of).toList()).toList();
            case MOVES -> List.of(List.of(new Nemesis.Named("move-rotate-late", Scenario::moveWhileLate)));
        };
    }

    private static Stream<Nemesis.Named> everyPair(List<Integer> nodes) {
        return nodes.stream().flatMap(a -> nodes.stream().filter(b -> b > a).map(
                b -> new Nemesis.Named(FaultKind.KILL_TWO.toString(),
                        step -> ProcessFaults.kill(step, List.of(a, b)))));
    }

    /**
     * Slows half of the links until enough is held. Seen as a ring, each zone keeps fast links to its two neighbours,
     * so every leader keeps a majority and goes on sending. Connections that open afterwards are not slowed, so what
     * was sent under the old keys is overtaken by the change that retires them.
     */
    private static void withFramesHeld(Step step, FaultKind.Action change) throws IOException, InterruptedException {
        Network network = step.rig.network;
        long start = step.recorder.now();
        // An HTTPS call may be passed on over a slow link.
        step.beginPlannedWork(step.rig.members());
        Duration delay = slowDown(step, (from, to) -> Set.of(2, 3).contains(Math.floorMod(from - to, ZONES)),
                LONGEST_DELAY, () -> network.heldRecords() >= HELD_RECORDS * 1.1);
        network.spareNewConnections();
        long held = network.heldRecords();
        step.note("(%,d TLS records held by a delay of %d ms)".formatted(held, delay.toMillis()));
        if (held < HELD_RECORDS) {
            throw CliException.failed("the proxies hold only " + held + " TLS records; raise --rate");
        }
        change.on(step);
        network.heal();
        step.recorder.add(new Line.Hold(start, step.recorder.now(), delay.toMillis()));
    }

    private static void rotateWithFramesHeld(Step step) throws IOException, InterruptedException {
        withFramesHeld(step, held -> held.operate("keys", "rotate", "--all"));
    }

    /** The held frames are let go once every node knows of the removal, and before the replicas are rebuilt. */
    private static void removeWithFramesHeld(Step step) throws IOException, InterruptedException {
        int node = step.busiestLeader();
        step.mayRemove(node);
        withFramesHeld(step, held -> held.operate("node", "remove", String.valueOf(node), "--no-wait"));
        Retirements.finishRemoval(step, node);
    }

    private static void moveWhileLate(Step step) throws IOException, InterruptedException {
        List<Integer> late = step.victims(2);
        step.note(late + " hear everything " + LATE.toSeconds() + " s late;");
        step.caller.addLateClient(LATE.multipliedBy(2));
        slowDown(step, (_, to) -> late.contains(to), LATE, () -> false);
        // A node that passes a call on to a late one may have to give up first.
        step.beginPlannedWork(step.rig.members());
        String[] rotate = {"keys", "rotate", "--all"};
        String[] move = {"shards", "move", "--count", String.valueOf(Math.min(MOVED_SHARDS, step.rig.shards())),
                "--first", "0"};
        Parallel.forEach(2, List.of(rotate, move), step::operate);
        step.rig.network.heal();
    }

    /** The delay grows slowly, so that no link falls silent for long enough to be given up. */
    private static Duration slowDown(Step step, BiPredicate<Integer, Integer> links, Duration most,
            BooleanSupplier enough) throws InterruptedException {
        Duration delay = Duration.ZERO;
        while (delay.compareTo(most) < 0 && !enough.getAsBoolean()) {
            delay = delay.plusMillis(25);
            long nanos = delay.toNanos();
            step.rig.network.set((from, to) -> links.test(from, to) ? nanos : 0);
            Thread.sleep(100);
        }
        return delay;
    }
}
