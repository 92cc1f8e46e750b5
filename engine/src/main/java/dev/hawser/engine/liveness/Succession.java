package dev.hawser.engine.liveness;

import dev.hawser.consensus.Elections;
import dev.hawser.consensus.Replica;
import dev.hawser.consensus.Timing;
import dev.hawser.directory.Build;
import dev.hawser.engine.flow.CampaignWindow;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Gives this node's replicas their turns in elections, and logs why each shard's leader changed. */
public final class Succession implements Elections {
    private static final int SHARDS_NAMED = 8;

    /** One line of the log: what was done to some shards, and why. */
    private record Event(String act, String reason) {}

    private final Loop loop;
    private final FailureDetector view;
    private final LeaderOrder order;
    private final CampaignWindow campaigns;
    /** The shards, by ordinal. A failover touches hundreds for one reason. */
    private final Map<Event, BitSet> unlogged = new LinkedHashMap<>();

    public Succession(Loop loop, FailureDetector view) {
        this.loop = loop;
        this.view = view;
        order = new LeaderOrder(loop, view);
        campaigns = new CampaignWindow(loop.settings.cores(), new Timing(loop.timeouts.failure()).patience() / 2);
    }

    @Override
    public int rank(Replica replica, int except) {
        return (int) order.succession(replica).stream().takeWhile(node -> node != loop.self())
                .filter(node -> node != except && view.healthy(node)).count();
    }

    @Override
    public boolean mayStand(int shard, boolean preferred) {
        return campaigns.take(shard, preferred, loop.now());
    }

    /** The shard has a leader, so any election that this node ran for it is over. */
    public void led(int shard) {
        campaigns.ended(shard);
    }

    @Override
    public void began(int shard, Cause cause, int formerLeader) {
        String former = "node " + formerLeader;
        String reason = switch (cause) {
            case HAND_OVER -> null;
            case RESIGNED -> former + " resigned, and no successor took over";
            case DOWN -> former + " is " + view.health(formerLeader).describe();
            case NOT_LEADING -> former + " has restarted or resigned";
            case DISTRUSTED -> former + " sealed two entries for one place";
            case NO_WINNER -> "nobody had been elected";
        };
        if (reason != null) {
            note("began an election for", reason, shard);
        }
    }

    @Override
    public void won(Cause cause) {
        if (cause != Cause.HAND_OVER) {
            // Appends have queued during the election, and a removal's copies begin at that very moment.
            loop.budget.yieldUntil(loop.now() + loop.timeouts.stragglers());
        }
        loop.counters.add(cause == Cause.HAND_OVER ? Counters.Kind.HAND_OVERS_TAKEN : Counters.Kind.ELECTIONS_WON, 1);
    }

    @Override
    public void resigned(int shard, boolean lostMajority) {
        note("stopped leading",
                lostMajority ? "no majority answers" : "this node is " + view.health(loop.self()).describe(), shard);
    }

    @Override
    public boolean sealsResignations() {
        return loop.directory.level() >= Build.FOURTH_LEVEL;
    }

    /** This node has begun to hand a shard over. */
    public void handsOver(int shard, int successor, String reason) {
        note("hands node " + successor, reason, shard);
    }

    private void note(String act, String reason, int shard) {
        unlogged.computeIfAbsent(new Event(act, reason), _ -> new BitSet()).set(Shards.ordinal(shard));
    }

    public void eachSecond() {
        unlogged.forEach((event, shards) -> loop.platform.log(event.act + " " + name(shards) + ": " + event.reason));
        unlogged.clear();
    }

    private static String name(BitSet ordinals) {
        int count = ordinals.cardinality();
        String some = ordinals.stream().limit(SHARDS_NAMED).map(Shards::ofOrdinal)
                .mapToObj(shard -> shard == Shards.DIRECTORY ? "directory" : String.valueOf(shard))
                .collect(Collectors.joining(", "));
        return count + (count == 1 ? " shard (" : " shards (") + some + (count > SHARDS_NAMED ? ", ...)" : ")");
    }
}
