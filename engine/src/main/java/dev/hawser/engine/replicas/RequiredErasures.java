package dev.hawser.engine.replicas;

import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The erasures and expiries that a recovery has taken from the archive. A replica answers nobody until its log has them. On the loop. */
public final class RequiredErasures {
    /** @param allowed the replica that was found to have an expiry's last entry. Another recovery may replace it. */
    private record Owed(Set<KeptRemoval> erasures, Map<Removal, HostedShard> allowed, CompletableFuture<Void> done) {}

    private final Map<Integer, Owed> byShard = new TreeMap<>();

    /** The result completes once the shard lacks none. */
    public CompletableFuture<Void> add(int shard, List<KeptRemoval> erasures) {
        Owed owed = byShard.computeIfAbsent(shard,
                _ -> new Owed(new LinkedHashSet<>(), new HashMap<>(), new CompletableFuture<>()));
        owed.erasures.addAll(erasures);
        return owed.done;
    }

    public List<Integer> shards() {
        return List.copyOf(byShard.keySet());
    }

    public boolean holdsBack(int shard) {
        return !byShard.isEmpty() && byShard.containsKey(shard);
    }

    /** Whether this replica approves it with no order. */
    public boolean has(HostedShard shard, Ruling ruling) {
        Owed owed = byShard.get(shard.id);
        return owed != null && ruling instanceof Removal removal
                && (owed.erasures.contains(KeptRemoval.erasure(removal)) || shard.equals(owed.allowed.get(removal)));
    }

    /** For an expiry whose last entry this replica has committed. */
    public void allow(HostedShard shard, KeptRemoval expiry) {
        Objects.requireNonNull(byShard.get(shard.id)).allowed.put(expiry.removal(), shard);
    }

    /** Of a shard that is held back. Call {@link #review} after removing any. */
    public Set<KeptRemoval> of(int shard) {
        return Objects.requireNonNull(byShard.get(shard)).erasures;
    }

    public void review(int shard) {
        if (of(shard).isEmpty()) {
            Objects.requireNonNull(byShard.remove(shard)).done.complete(null);
        }
    }
}
