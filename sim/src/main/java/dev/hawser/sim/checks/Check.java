package dev.hawser.sim.checks;

import dev.hawser.api.Request;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.TenantSalt;
import dev.hawser.protocol.log.Token;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Watches a simulation for one promise, and throws {@link Violation} at the moment that it breaks. */
public abstract class Check implements Watcher {
    final World world;
    final History history;
    private final String name;

    Check(World world, String name) {
        this.world = world;
        this.name = name;
        history = world.history;
    }

    public static void installAll(World world) {
        List.of(new OneOrder(world), new Durable(world), new OnlyProvenEntries(world), new ReadYourWrites(world),
                new MinorityRefuses(world), new ExactlyOnce(world), new Atomicity(world), new Isolation(world),
                new Freezes(world), new OnlyOrderedIsRemoved(world), new RemovedIsHidden(world), new GoneIsGone(world),
                new OldDisks(world),
                new RetiredKeys(world), new OneLeader(world), new Answered(world), new TrueOutcomes(world),
                new BatchOrder(world),
                new Landmarks(world), new BlockLandmarks(world), new WayBack(world),
                new OnlyArchivedIsTrimmed(world), new WholeDirectory(world), new SteadyRows(world))
                .forEach(world::watch);
    }

    /** A check's memory is of the old machines, so a new one takes its place. */
    @Override
    public void restored() {
        world.unwatch(this);
    }

    final void require(boolean holds, Supplier<String> what) {
        if (!holds) {
            throw violation(what.get());
        }
    }

    final Violation violation(String what) {
        return new Violation(name, what);
    }

    final TenantSalt saltOf(Request.Feed feed) {
        Tenant tenant = feed.tenant() == null ? null : history.directory().tenant(feed.tenant());
        return TenantSalt.of(tenant == null ? null : tenant.id());
    }

    /** A tenant that a node has served, and which must therefore exist. */
    final Tenant tenant(String tenant) {
        return Objects.requireNonNull(history.directory().tenant(tenant), tenant);
    }

    /** The committed entry that a token names, or null if it names none. */
    final History.@Nullable Fact entryOf(String text, String tenant) {
        Token token = Token.decode(text, world.cluster(), tenant(tenant).id());
        History.Fact fact = token == null ? null : history.fact(token.position().hash());
        return fact != null && history.isCommitted(fact) ? fact : null;
    }

    /** Once a majority's disks are lost, any member may seal again an earlier entry of the directory that it has applied. */
    final boolean isPutBack(Boot boot, SealedBatch batch) {
        return batch.end().index() <= history.keptAtLoss(batch.shard())
                && boot.engine().directory().hasApplied(batch.shard(), batch.end());
    }

    /** Whether the entry is the first after an accepted loss, and by a generation whose move was lost. */
    final boolean resumes(History.Fact before, Entry entry) {
        return before.entry.index() == history.keptAtLoss(entry.shard()) && entry.body() instanceof ControlEntry control
                && control.proof().ballot().electorate().generation() > before.configuration.generation();
    }

    /** Counted here afresh, so that a mistake in the product's quorums cannot hide itself. */
    static boolean isMajority(Configuration configuration, IntPredicate nodes) {
        return isMajority(configuration.voters(), nodes)
                && (!configuration.joint() || isMajority(configuration.incoming(), nodes));
    }

    private static boolean isMajority(List<Integer> voters, IntPredicate nodes) {
        int margin = 0;
        for (int voter : voters) {
            margin += nodes.test(voter) ? 1 : -1;
        }
        return margin > 0;
    }
}
