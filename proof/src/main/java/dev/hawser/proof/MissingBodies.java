package dev.hawser.proof;

import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.trust.ProofException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The stubs in one shard's export that no removal has yet accounted for. A removal always comes after what it covers. */
final class MissingBodies {
    /** For each stream, the last such entry. */
    private final NavigableMap<String, Long> expirable = new TreeMap<>();
    /** The same for stubs without their ids' keys, which only an erasure leaves. */
    private final Map<String, Long> erasable = new TreeMap<>();

    void add(UnsequencedAppend stub, long index) {
        (stub.remains() == Remains.ID_KEYS ? expirable : erasable).put(stub.stream(), index);
    }

    void cover(Removal removal) {
        Predicate<Map.Entry<String, Long>> covered = stub -> removal.covers(removal.tenantId(), stub.getKey(),
                stub.getValue());
        if (removal.scope() == Removal.Scope.STREAM) {
            expirable.remove(removal.name());
            erasable.remove(removal.name());
        } else if (removal.scope() == Removal.Scope.PREFIX) {
            expirable.tailMap(removal.name()).entrySet().removeIf(covered);
        }
    }

    boolean isEmpty() {
        return expirable.isEmpty() && erasable.isEmpty();
    }

    void requireNone(int shard) {
        Stream.concat(expirable.values().stream(), erasable.values().stream()).min(Long::compare).ifPresent(index -> {
            throw ProofException.at(shard, index, "its events are withheld, and no removal covers them");
        });
    }
}
