package dev.hawser.sim.faults;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.archive.store.MemoryStore;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.sim.checks.GoneIsGone;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Runs purges two at a time, which pause and die at any step, and moves the archive under them. */
public final class Purger {
    private static final int TRIES = 20;

    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final List<PurgeCommand> commands = new ArrayList<>();
    private boolean running;
    private boolean isMoving;
    private int moves;

    public Purger(World world, Operator operator) {
        this.world = world;
        this.operator = operator;
        dice = world.dice;
    }

    public void start() {
        running = true;
        purgeAgain();
        purgeAgain();
        if (dice.oneIn(2)) {
            world.scheduler.after(dice.nextLong(10 * SECOND), this::move);
        }
    }

    public void stop() {
        running = false;
    }

    private void purgeAgain() {
        if (running) {
            commands.add(new PurgeCommand(world, dice.oneIn(2), this::stumble,
                    () -> world.scheduler.after(dice.spread(10 * MILLI, 2 * SECOND), this::purgeAgain)));
        }
    }

    private void stumble(PurgeCommand command, String step) {
        boolean uploadsEdition = step.matches("put purged/\\d+/\\w+-\\d+/\\w+");
        if (running && dice.oneIn(uploadsEdition ? 6 : 60)) {
            world.trace(() -> "a purge stumbles before " + step);
            if (dice.oneIn(3)) {
                throw new PurgeCommand.Stopped("killed");
            }
            command.sleep(dice.spread(100 * MILLI, 60 * SECOND));
        }
    }

    /** Both places are one store here. The second copy brings back what the old place had at the move. */
    private void move() {
        if (!running) {
            return;
        }
        isMoving = true;
        Map<String, byte[]> objects = ((MemoryStore) world.archive.faultless()).objects();
        Map<String, byte[]> old = new TreeMap<>(objects);
        ArchiveLocation next = ArchiveLocation.folder("/archive-" + ++moves);
        operator.order(List.of(new Change.SetArchive(next)),
                _ -> world.scheduler.after(dice.nextLong(30 * SECOND), () -> {
                    old.forEach(objects::putIfAbsent);
                    GoneIsGone.searchAgain(world);
                    operator.order(List.of(new Change.EndArchiveMove(next)), _ -> isMoving = false);
                }));
    }

    /** A sound cluster must be purged of every removal so far. A purge that is still paused must then bring nothing back. */
    public void requireGone() {
        world.scheduler.runUntil(() -> !isMoving, 600 * SECOND);
        Set<String> removed = GoneIsGone.removedMarkers(world);
        purgeUntilGone();
        GoneIsGone.searchEveryMember(world, removed);
        world.scheduler.runUntil(() -> commands.stream().allMatch(PurgeCommand::hasEnded), 600 * SECOND);
        GoneIsGone.searchAgain(world);
    }

    void purgeUntilGone() {
        for (int tries = 0;; tries++) {
            PurgeCommand command = new PurgeCommand(world, true, (_, _) -> {}, () -> {});
            world.scheduler.runUntil(command::hasEnded, 600 * SECOND);
            String trouble = command.trouble();
            if (trouble == null) {
                return;
            } else if (tries == TRIES) {
                throw new Violation("progress", "the cluster is not purged: " + trouble);
            }
            if (trouble.contains("there is a hold")) {
                if (!mayHaveLostHistory()) {
                    throw new Violation("progress", "no history was lost, and yet: " + trouble);
                }
                releaseHolds();
            }
            world.scheduler.run(SECOND);
        }
    }

    /** Whether the store has the chain of a volume that ends at an entry which its shard's log lacks, or one that it has spoilt. */
    private boolean mayHaveLostHistory() {
        return ((MemoryStore) world.archive.faultless()).objects().entrySet().stream()
                .anyMatch(object -> object.getKey().matches("shards/\\d+/\\w+-0") && !endsInTheLog(object.getValue()));
    }

    private boolean endsInTheLog(byte[] chain) {
        ChainPage.Link last = null;
        try {
            for (WireReader in = new WireReader(chain); in.hasMore();) {
                last = ChainPage.read(world.cluster(), in).links().getLast();
            }
        } catch (MalformedException _) {
            return false;
        }
        return last != null && world.history.log(last.header().shard()).stream().map(fact -> fact.entry.position())
                .anyMatch(last.position()::equals);
    }

    /** As the manual says, for what a restore may have given up. */
    private void releaseHolds() {
        world.history.directory().rules().all().forEach(
                rules -> rules.holds()
                        .forEach(held -> operator.order(new Change.ReleaseHold(rules.tenant(), held.id()))));
    }
}
