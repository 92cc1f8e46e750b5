package dev.hawser.engine.replicas;

import dev.hawser.consensus.Row;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Runs the replicas' timers. Looking at thousands of calm replicas would hold up appends for milliseconds, so they take
 * turns, and only one that is stirred or restless runs at every tick. In most of its turns only its row is asked whether it
 * is at rest.
 */
public final class Timers implements FailureDetector.Affected {
    private static final int IDLE_REPLICAS_PER_TICK = 512;
    /** A replica at rest still runs in one turn of so many, to give back memory. */
    private static final int TURNS_AT_REST = 8;

    private final Loop loop;
    private final ShardTable hosted;
    /** By ordinal. */
    private final BitSet due = new BitSet();
    /** Those whose last tick asked for another soon. */
    private final BitSet restless = new BitSet();
    private long idleTurnAt;
    private int nextTurn;
    private int round;
    private int firstDue;

    Timers(Loop loop, ShardTable hosted) {
        this.loop = loop;
        this.hosted = hosted;
        idleTurnAt = loop.now();
    }

    /** Returns whether an election wants the next tick soon. */
    public boolean tick() {
        if (loop.now() - idleTurnAt >= 0) {
            idleTurnAt = loop.now() + loop.timeouts.idleTurn();
            takeTurns();
        }
        restless.stream().filter(ordinal -> !test(ordinal, Row::isDozing)).forEach(due::set);
        // Those that go first get the places for elections and hand-overs, so the start moves round.
        firstDue = (firstDue + IDLE_REPLICAS_PER_TICK - 1) % hosted.ordinals();
        tickDue(firstDue, hosted.ordinals());
        tickDue(0, firstDue);
        return !due.isEmpty() || !restless.isEmpty();
    }

    private void takeTurns() {
        for (int left = IDLE_REPLICAS_PER_TICK, seen = 0; left > 0 && seen < hosted.ordinals(); seen++) {
            nextTurn = (nextTurn + 1) % hosted.ordinals();
            round = nextTurn == 0 ? (round + 1) % TURNS_AT_REST : round;
            Row row = hosted.row(Shards.ofOrdinal(nextTurn));
            if (row != null) {
                left--;
                if (nextTurn % TURNS_AT_REST == round || !row.isAtRest()) {
                    due.set(nextTurn);
                }
            }
        }
    }

    private void tickDue(int from, int to) {
        for (int id : due.get(from, to).stream().map(bit -> Shards.ofOrdinal(from + bit)).toArray()) {
            HostedShard shard = hosted.get(id);
            due.clear(Shards.ordinal(id));
            restless.set(Shards.ordinal(id), shard != null && shard.tick());
        }
    }

    /** Has a replica's timers run at the next tick. */
    @Override
    public void markDue(int id) {
        due.set(Shards.ordinal(id));
    }

    @Override
    public void markAllDue() {
        IntStream.range(0, hosted.ordinals()).filter(ordinal -> !test(ordinal, Row::restsOnItsLeader))
                .forEach(due::set);
    }

    private boolean test(int ordinal, Predicate<Row> question) {
        Row row = hosted.row(Shards.ofOrdinal(ordinal));
        return row != null && question.test(row);
    }
}
