package dev.hawser.engine.archive;

import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The members whose disks fill although the store works, because their trims are behind. Each tells its leaders how much room it has
 * left. A shard goes at the pace of its best majority, so the rest may still fill. On the loop.
 */
final class FillingDisks {
    static final long NOT_FILLING = Long.MAX_VALUE;
    private static final long BELIEVED_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Room(long bytes, long at) {}

    private final ShardSet set;
    private final Loop loop;
    private final Map<Integer, Room> rooms = new HashMap<>();

    FillingDisks(ShardSet set) {
        this.set = set;
        loop = set.loop;
    }

    /** @param ownRoom what this node's disk has left, or {@link #NOT_FILLING} */
    void eachSecond(long ownRoom) {
        rooms.values().removeIf(room -> loop.now() - room.at >= BELIEVED_NANOS);
        if (ownRoom == NOT_FILLING || set.histories.health.hasOutage()) {
            return;
        }
        onRoom(loop.self(), ownRoom);
        if (loop.directory.level() >= Build.FIFTH_LEVEL) {
            shards().map(shard -> shard.replica.leader()).distinct().filter(node -> node != 0 && node != loop.self())
                    .forEach(leader -> set.host.send(leader, new Message.DiskRoom(ownRoom)));
        }
    }

    void onRoom(int node, long bytes) {
        rooms.put(node, new Room(bytes, loop.now()));
    }

    /** The least room that the majority of any shard which this node leads has left, or {@link #NOT_FILLING}. */
    long leastRoom() {
        // Members only read the store, so they miss an outage of its writes.
        return rooms.isEmpty() || set.histories.health.hasOutage()
                ? NOT_FILLING
                : shards().filter(shard -> shard.replica.leads())
                        .map(shard -> shard.replica.log().configuration().voters()).distinct()
                        .mapToLong(this::roomOfMajority).min().orElse(NOT_FILLING);
    }

    /** A shard with too few members that can write takes no appends anyway, and must not slow the others. */
    private long roomOfMajority(List<Integer> voters) {
        // Negated, since the best majority has the most.
        return -Shards.ofMajority(voters.size(), voters.stream()
                .filter(node -> (node == loop.self() || set.failureDetector.reachable(node))
                        && !set.host.diskFull(node))
                .mapToLong(node -> rooms.containsKey(node) ? -rooms.get(node).bytes : -NOT_FILLING))
                .orElse(-NOT_FILLING);
    }

    private Stream<HostedShard> shards() {
        return set.all().stream().filter(shard -> shard.id != Shards.DIRECTORY);
    }
}
