package dev.hawser.sim.faults;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.Retirements;
import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.restore.ArchivedDirectory;
import dev.hawser.restore.Cut;
import dev.hawser.restore.CutFinder;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.EraFounder;
import dev.hawser.restore.HistoryChoice;
import dev.hawser.restore.Restored;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Keys;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives a cluster an archive, flushes it while its store fails and lies, and restores the cluster from it. */
public final class Archivist {
    private static final String CHECK = "archive";
    private static final long PATIENCE = 90 * SECOND;
    private static final Change SET = new Change.SetArchive(ArchiveLocation.folder("/archive"));

    private final World world;
    private final Dice dice;
    private final Operator operator;
    /** By ordinal: the last entry with events or records that a finished flush has promised. */
    private final int[] promised;
    private int round;
    private final StoreForger forger;
    /** Whether this seed has forgeries. It is drawn when first needed. */
    private @Nullable Boolean forges;

    public Archivist(World world, Operator operator) {
        this.world = world;
        this.operator = operator;
        dice = world.dice;
        forger = new StoreForger(world, dice);
        promised = new int[world.shape.shards() + 1];
    }

    /** The cluster must be at the second level. */
    public void setArchive() {
        world.archive.faultless().put("probes/set", Content.of(new byte[1]));
        operator.order(SET);
    }

    public void start() {
        act(++round);
    }

    private void act(int ofRound) {
        if (ofRound != round) {
            return;
        }
        if (dice.oneIn(4)) {
            world.archive.heal();
            for (int left = dice.among(0, 1, 3); left > 0; left--) {
                world.archive.set(dice.pick(List.of(FaultyStore.Fault.values())), dice.among(2, 20, 100) / 100.0);
            }
        }
        if (dice.oneIn(4)) {
            forge();
        }
        flush(dice.nextInt(Shards.DIRECTORY, world.shape.shards()));
        world.scheduler.after(dice.spread(20 * MILLI, SECOND), () -> act(ofRound));
    }

    /** In half of the seeds, adds an object to the store that no keys in force have signed. */
    void forge() {
        forges = Objects.requireNonNullElseGet(forges, () -> dice.oneIn(2));
        if (forges) {
            forger.any(dice.nextInt(Shards.DIRECTORY, world.shape.shards()));
        }
    }

    @Nullable
    String unexplained(@Nullable String damage) {
        return forger.unexplained(damage);
    }

    public void stop() {
        round++;
        world.archive.heal();
    }

    /** Asks every node, since one that has been deposed must not say that it is done. */
    private List<CompletableFuture<Void>> flush(int shard) {
        List<History.Fact> log = world.history.log(shard);
        int last = IntStream.range(0, log.size()).filter(at -> log.get(at).entry.body() instanceof EventsBody).max()
                .orElse(-1) + 1;
        int at = Shards.ordinal(shard);
        return world.network.running().stream().map(Boot::engine).map(engine -> engine.archiveFlush(shard)
                .thenRun(() -> promised[at] = Math.max(promised[at], last))).toList();
    }

    /** Requires a sound cluster with a sound store to archive everything. */
    public void flushAll() {
        long deadline = world.scheduler.now() + PATIENCE;
        for (int shard = Shards.DIRECTORY; shard < world.shape.shards();) {
            List<CompletableFuture<Void>> flushes = flush(shard);
            world.scheduler.runUntil(() -> flushes.stream().allMatch(Future::isDone), 5 * SECOND);
            if (flushes.stream().anyMatch(flush -> flush.state() == Future.State.SUCCESS)) {
                shard++;
            } else if (world.scheduler.now() > deadline) {
                throw new Violation("progress", "shard " + shard + " is not archived");
            } else {
                world.scheduler.run(100 * MILLI);
            }
        }
    }

    /** Loses every machine, and starts new ones from the archive, which must have all that was flushed. */
    public void restore() {
        List.copyOf(world.machines()).forEach(world::scrap);
        world.archive.heal();
        world.archive.set(FaultyStore.Fault.SHORT_LISTING, 0.5);
        Restored restored = found();
        restored.publish(world.archive, dice);
        world.trace(() -> "restored at " + restored.cuts().stream().map(cut -> cut.end().index()).toList());
        world.restore(restored);
        operator.restored();
    }

    /** Signs an era from the archive, and starts nothing. */
    public Restored found() {
        ArchivedDirectory archived = EraChoice.read(world.archive, world.cluster(), HistoryChoice.NONE);
        require(Shards.DIRECTORY, archived.directory().position(), unexplained(archived.damage()));
        CutFinder finder = new CutFinder(archived, Retirements.NONE, HistoryChoice.NONE, true, _ -> {});
        List<Cut> cuts = IntStream.range(0, world.shape.shards()).mapToObj(finder::find).toList();
        cuts.forEach(cut -> require(cut.shard(), cut.end(), unexplained(cut.damage())));

        int authority = archived.directory().topology().authorities().size() - 1;
        EraFounder founder = new EraFounder(archived, authority, world.keys.authority(authority), dice);
        List<NodeSpec> nodes = IntStream.range(0, world.shape.nodes())
                .mapToObj(at -> Keys.spec(founder.firstNodeId() + at)).toList();
        world.keys.replaceAuthority(authority + 1, world.keys.authority(authority));
        world.keys.replaceAuthority(founder.heirEpoch(), founder.heir());
        return founder.found(nodes, node -> world.keys.signer(node, founder.keyRank()), new byte[0], cuts, List.of(SET),
                "operator", 0);
    }

    private void require(int shard, LogPosition end, @Nullable String damage) {
        List<History.Fact> log = world.history.log(shard);
        if (damage != null || end.index() < promised[Shards.ordinal(shard)] || end.index() > log.size()
                || (end.index() > 0 && !log.get((int) end.index() - 1).entry.position().equals(end))) {
            throw new Violation(CHECK, "shard " + shard + " is flushed through " + promised[Shards.ordinal(shard)]
                    + " of " + log.size() + ", and the archive ends at " + end + (damage == null ? "" : ": " + damage));
        }
    }
}
