package dev.hawser.archive.purge;

import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.quorum.RecoveryRecord;

/**
 * The copy of a shard that a recovery goes on from, as far as the search for later erasures needs it.
 *
 * @param history that of its last entry
 * @param served it has no later entry that shows that its shard served anybody
 */
public record ChosenLog(RecoveryRecord history, long commit, long last, long served) {
    /** A shard that answers nobody still elects leaders, and makes the removals that it is to keep. */
    public static boolean needsNoService(Entry entry) {
        return entry.body() instanceof ControlEntry
                || (entry.body() instanceof RulingEntry ruled && ruled.ruling() instanceof Removal);
    }

    /**
     * Whether streams that another history erased may have been written or held here since. A history that has served nobody may not
     * have made the erasures that it was to keep.
     */
    boolean hasGoneOnWithout(RecoveryRecord other) {
        return history.replaces(other.id()) && hasServedApartFrom(other);
    }

    /** The same doubt, where neither recovery names the other, so that nothing shows which came later. */
    boolean mayHaveGoneOnWithout(RecoveryRecord other) {
        return !other.id().equals(history.id()) && !other.replaces(history.id()) && hasServedApartFrom(other);
    }

    private boolean hasServedApartFrom(RecoveryRecord other) {
        return history.forks().stream().filter(fork -> !other.forks().contains(fork)).limit(1)
                .allMatch(fork -> fork.from().index() < served);
    }

    /** The last entry that it can share with every history of its own past whose erasures count. */
    long sharedWithItsPast() {
        return history.forks().stream().filter(fork -> fork.from().index() >= served)
                .mapToLong(RecoveryRecord.Fork::committed).reduce(commit, Math::min);
    }
}
