package dev.hawser.sim.checks;

import dev.hawser.api.Reply;
import dev.hawser.consensus.Replica;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.WatchedStore;
import dev.hawser.sim.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** P8: a replica that has restarted counts and answers only once it holds all that it could have forgotten. */
final class OldDisks extends Check {
    /** For each process: how far each shard was committed when it started, each replica's last standing, and when it was last seen caught up. */
    private record Past(int[] commits, @Nullable RecoveryStatus[] recoveryStatuses, long[] recoveredAt) {}

    private final Map<Boot, Past> pasts = new HashMap<>();

    OldDisks(World world) {
        super(world, "P8 old disks");
    }

    @Override
    public void opened(Boot boot, WatchedStore store) {
        int[] commits = history.directory().topology().shards().map(shard -> history.log(shard).size()).toArray();
        pasts.put(boot, new Past(commits, new RecoveryStatus[commits.length], new long[commits.length]));
    }

    @Override
    public void stepped(Boot boot) {
        Past past = Objects.requireNonNull(pasts.get(boot));
        for (int at = 0; at < past.commits.length; at++) {
            Replica replica = boot.engine().replica(at - 1);
            RecoveryStatus before = past.recoveryStatuses[at];
            RecoveryStatus now = replica == null ? null : replica.incarnation().recoveryStatus();
            past.recoveryStatuses[at] = now;
            if (before == RecoveryStatus.RECOVERED) {
                past.recoveredAt[at] = world.scheduler.now();
            }
            if (replica != null && now == RecoveryStatus.RECOVERED && before != RecoveryStatus.RECOVERED) {
                requireCaughtUp(boot, replica.shard(), "has recovered");
                world.reach(before == RecoveryStatus.EMPTY ? Landmark.EMPTY_CAUGHT_UP : Landmark.BECAME_RECOVERED,
                        boot);
            }
        }
    }

    private void requireCaughtUp(Boot boot, int shard, String does) {
        int needed = Objects.requireNonNull(pasts.get(boot)).commits[Shards.ordinal(shard)];
        require(boot.store().shadow(shard).committed >= needed,
                () -> boot + " " + does + " shard " + shard + " before it has caught up through " + needed);
    }

    @Override
    public void answered(Call call, Reply reply) {
        Integer shard = history.shardOf(call.request);
        // A batch's results may all be refusals, and each of them comes here by itself. One may have waited for the rest while
        // its replica left the shard, and another joined.
        if (shard != null && !(reply instanceof Reply.Failure || reply instanceof Reply.Batch)
                && call.boot.engine().replica(shard) != null
                && !(call.isInBatch && reply instanceof Reply.Appended && wasRecoveredDuring(call, shard))) {
            requireCaughtUp(call.boot, shard, "answers for");
        }
    }

    private boolean wasRecoveredDuring(Call call, int shard) {
        return Objects.requireNonNull(pasts.get(call.boot)).recoveredAt[Shards.ordinal(shard)] > call.startedAt;
    }

    /** A term is won by a majority that is recovered or vouched for, or else by everyone who has not been declared lost. */
    @Override
    public void made(History.Fact fact) {
        if (!(fact.entry.body() instanceof ControlEntry controlEntry)
                || (fact.before != null && fact.before.entry.term() == fact.entry.term())) {
            return;
        }
        Configuration configuration = fact.before == null || resumes(fact.before, fact.entry)
                ? fact.configuration
                : fact.before.configuration;
        Map<Integer, Incarnation> incarnations = new HashMap<>();
        controlEntry.proof().votes().forEach(vote -> incarnations.put(vote.seal().node(), vote.incarnation()));
        if (isMajority(configuration, node -> counts(configuration, node, incarnations.get(node)))) {
            if (incarnations.values().stream()
                    .anyMatch(incarnation -> incarnation.recoveryStatus() == RecoveryStatus.VOUCHED)) {
                world.reach(Landmark.VOUCHED_ELECTION, fact.maker);
            }
            return;
        }
        controlEntry.proof().lost().forEach(lost -> incarnations.put(lost.node(), Incarnation.SEATLESS));
        require(configuration.members().stream()
                .allMatch(seat -> !configuration.isVoter(seat.node()) || incarnations.containsKey(seat.node()))
                && isMajority(configuration,
                        node -> Objects.requireNonNull(incarnations.get(node))
                                .recoveryStatus() != RecoveryStatus.EMPTY),
                () -> fact + " opens a term on the votes of " + incarnations);
        if (fact.before != null) {
            world.reach(controlEntry.proof().lost().isEmpty()
                    ? Landmark.ALL_MEMBER_ELECTION
                    : Landmark.ELECTION_WITHOUT_LOST, fact.maker);
        }
    }

    private static boolean counts(Configuration configuration, int node, @Nullable Incarnation incarnation) {
        return incarnation != null && (incarnation.recoveryStatus() == RecoveryStatus.VOUCHED
                || (incarnation.recoveryStatus() == RecoveryStatus.RECOVERED
                        && configuration.seats(node, incarnation.incarnationId())));
    }
}
