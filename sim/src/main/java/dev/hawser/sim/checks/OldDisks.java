package dev.hawser.sim.checks;

import dev.hawser.api.Reply;
import dev.hawser.consensus.Replica;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import dev.hawser.protocol.quorum.Voice;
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
    /** For each process: how far each shard was committed when it started, and each replica's last standing. */
    private record Past(int[] commits, @Nullable Standing[] standings) {}

    private final Map<Boot, Past> pasts = new HashMap<>();

    OldDisks(World world) {
        super(world, "P8 old disks");
    }

    @Override
    public void opened(Boot boot, WatchedStore store) {
        int[] commits = history.directory().topology().shards().map(shard -> history.log(shard).size()).toArray();
        pasts.put(boot, new Past(commits, new Standing[commits.length]));
    }

    @Override
    public void stepped(Boot boot) {
        Past past = Objects.requireNonNull(pasts.get(boot));
        for (int at = 0; at < past.commits.length; at++) {
            Replica replica = boot.engine().replica(at - 1);
            Standing before = past.standings[at];
            Standing now = replica == null ? null : replica.voice().standing();
            past.standings[at] = now;
            if (replica != null && now == Standing.SURE && before != Standing.SURE) {
                requireCaughtUp(boot, replica.shard(), "is sure of");
                world.reach(before == Standing.BLANK ? Landmark.BLANK_CAUGHT_UP : Landmark.BECAME_SURE, boot);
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
        if (shard != null && !(reply instanceof Reply.Failure) && call.boot.engine().replica(shard) != null) {
            requireCaughtUp(call.boot, shard, "answers for");
        }
    }

    /** A term is won by a majority that is sure or vouched for, or else by everyone. */
    @Override
    public void made(History.Fact fact) {
        if (!(fact.entry.body() instanceof Control control)
                || (fact.before != null && fact.before.entry.term() == fact.entry.term())) {
            return;
        }
        Roster roster = fact.before == null ? fact.roster : fact.before.roster;
        Map<Integer, Voice> voices = new HashMap<>();
        control.proof().votes().forEach(vote -> voices.put(vote.seal().node(), vote.voice()));
        if (isMajority(roster, node -> counts(roster, node, voices.get(node)))) {
            if (voices.values().stream().anyMatch(voice -> voice.standing() == Standing.VOUCHED)) {
                world.reach(Landmark.VOUCHED_ELECTION, fact.maker);
            }
            return;
        }
        require(roster.members().stream()
                .allMatch(seat -> !roster.isVoter(seat.node()) || voices.containsKey(seat.node()))
                && isMajority(roster, node -> Objects.requireNonNull(voices.get(node)).standing() != Standing.BLANK),
                () -> fact + " opens a term on the votes of " + voices);
        if (fact.before != null) {
            world.reach(Landmark.ALL_MEMBER_ELECTION, fact.maker);
        }
    }

    private static boolean counts(Roster roster, int node, @Nullable Voice voice) {
        return voice != null && (voice.standing() == Standing.VOUCHED
                || (voice.standing() == Standing.SURE && roster.seats(node, voice.nonce())));
    }
}
