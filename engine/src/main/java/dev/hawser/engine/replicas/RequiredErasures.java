package dev.hawser.engine.replicas;

import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The erasures that a recovery has taken from the archive. A replica answers nobody until its log has them. On the loop. */
public final class RequiredErasures {
    private record Owed(Set<Removal> erasures, CompletableFuture<Void> done) {}

    private final Map<Integer, Owed> byShard = new TreeMap<>();

    /** The result completes once the shard lacks none. */
    public CompletableFuture<Void> add(int shard, List<Removal> erasures) {
        Owed owed = byShard.computeIfAbsent(shard, _ -> new Owed(new LinkedHashSet<>(), new CompletableFuture<>()));
        owed.erasures.addAll(erasures);
        return owed.done;
    }

    public List<Integer> shards() {
        return List.copyOf(byShard.keySet());
    }

    public boolean holdsBack(int shard) {
        return !byShard.isEmpty() && byShard.containsKey(shard);
    }

    public boolean has(int shard, Ruling ruling) {
        return holdsBack(shard) && ruling instanceof Removal removal && of(shard).contains(removal);
    }

    /** Of a shard that is held back. Call {@link #review} after removing any. */
    public Set<Removal> of(int shard) {
        return Objects.requireNonNull(byShard.get(shard)).erasures;
    }

    public void review(int shard) {
        if (of(shard).isEmpty()) {
            Objects.requireNonNull(byShard.remove(shard)).done.complete(null);
        }
    }
}
