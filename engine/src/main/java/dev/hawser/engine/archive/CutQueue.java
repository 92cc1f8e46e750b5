package dev.hawser.engine.archive;

import dev.hawser.engine.replicas.HostedShard;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;

/** Whose turn it is, of the shards that a node leads, to be looked at and to cut a volume. On the loop. */
final class CutQueue {
    /** Keeps a leader from queueing more at its members than they can check before it gives up. */
    private static final int MOST_PROPOSALS = 16;

    private final Lanes lanes;
    private final Queue<Integer> turns = new ArrayDeque<>();
    /** The shards that wait to cut a volume. They keep their places, so that no busy shard can starve another. */
    private final LinkedHashSet<Integer> line = new LinkedHashSet<>();
    /** Those of them that are behind. They get every other place, or a rotation's or a purge's many small volumes would all come first. */
    private final LinkedHashSet<Integer> behind = new LinkedHashSet<>();
    private boolean lastWasBehind;
    private int proposals;
    private int cutting;

    CutQueue(Lanes lanes) {
        this.lanes = lanes;
    }

    /** @param proposed how many of these shards wait for seals */
    void eachSecond(List<HostedShard> leading, int proposed) {
        proposals = proposed;
        if (turns.isEmpty()) {
            leading.forEach(shard -> turns.add(shard.id));
        }
    }

    /** @param led how many shards the node leads */
    void add(int shard, int led) {
        if (turns.size() <= 2 * led) {
            turns.add(shard);
        }
    }

    boolean hasNext() {
        return isLineMoving() || !turns.isEmpty();
    }

    int next() {
        if (!isLineMoving()) {
            return turns.remove();
        }
        lastWasBehind = !lastWasBehind && !behind.isEmpty();
        Integer shard = (lastWasBehind ? behind : line).getFirst();
        line.remove(shard);
        behind.remove(shard);
        return shard;
    }

    /** Whether the shard may cut a volume now. If not, it joins the line. */
    boolean admits(int shard, Lane lane, boolean isBehind) {
        boolean hasRoom = hasRoomIn(lane);
        if (!hasRoom) {
            line.add(shard);
            if (isBehind) {
                behind.add(shard);
            }
        }
        return hasRoom;
    }

    private boolean isLineMoving() {
        return !line.isEmpty() && hasRoomIn(lanes.cuts);
    }

    private boolean hasRoomIn(Lane lane) {
        return proposals + cutting < MOST_PROPOSALS && (lane.equals(lanes.smallCuts) || lane.isIdle());
    }

    void onCutBegun() {
        cutting++;
    }

    void onCutEnded() {
        cutting--;
    }

    void onProposed() {
        proposals++;
    }

    void onCertified() {
        proposals--;
    }
}
