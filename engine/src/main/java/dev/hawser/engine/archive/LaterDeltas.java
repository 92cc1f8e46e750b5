package dev.hawser.engine.archive;

import dev.hawser.archive.store.StoreException;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the archived deltas that go past a copy of the directory, in the order of their first entries. Each follows that copy, or
 * leaves it earlier, or comes after an object that the store has lost. Only those that leave it can be passed over.
 */
final class LaterDeltas {
    private final LogPosition own;
    private final RecoveryRecord history;
    /** The history of each entry that is known to follow the copy, or that names its own after a gap. */
    private final Map<Hash, Id128> reached = new HashMap<>();
    private final Set<Hash> elsewhere = new HashSet<>();
    /** The ends of signed deltas whose history is not known. */
    private final Map<Hash, Long> inDoubt = new HashMap<>();

    /** {@code own} is where the copy ends, in the history {@code ofOwn}. Its replica is in {@code history}. */
    LaterDeltas(LogPosition own, Id128 ofOwn, RecoveryRecord history) {
        this.own = own;
        this.history = history;
        reached.put(own.hash(), ofOwn);
    }

    /** Null unless keys in force have signed it, in a history that the replica's has not replaced. */
    Sequels.@Nullable Sequel take(Delta delta, Proofs proofs) {
        delta.entries().forEach(this::take);
        LogPosition end = delta.checkpoint().body().position();
        Id128 ofEnd = reached.get(end.hash());
        if (end.index() <= own.index() || end.term() < own.term() || elsewhere.contains(end.hash())
                || (ofEnd != null && history.replaces(ofEnd)) || delta.checkpoint().body().shard() != Shards.DIRECTORY
                || proofs.check(delta.checkpoint()) != null) {
            return null;
        } else if (ofEnd == null && !history.equals(RecoveryRecord.NONE)) {
            inDoubt.put(end.hash(), end.index());
            return null;
        }
        // The original history replaces none, so it need not know which this is.
        return new Sequels.Sequel(Objects.requireNonNullElse(ofEnd, history.id()), end);
    }

    private void take(Entry entry) {
        Hash previous = entry.header().previous();
        Id128 before = reached.get(previous);
        if (entry.index() <= own.index()) {
            return;
        } else if (before == null && (entry.index() == own.index() + 1 || elsewhere.contains(previous))) {
            elsewhere.add(entry.hash());
        } else if (entry.body() instanceof ControlEntry control) {
            reached.put(entry.hash(), control.history().id());
        } else if (before != null) {
            reached.put(entry.hash(), before);
        }
    }

    /** Throws {@link StoreException} if a signed delta may be of the replica's history, or of one that it gave up. */
    void requireNoDoubt() {
        inDoubt.entrySet().stream()
                .filter(end -> !reached.containsKey(end.getKey()) && !elsewhere.contains(end.getKey()))
                .map(Map.Entry::getValue).min(Long::compare).ifPresent(version -> {
                    throw new StoreException(StoreException.Kind.UNAVAILABLE, "the archive has version " + version
                            + " of the directory, which this node lacks, and has lost an object before it");
                });
    }
}
