package dev.hawser.engine.archive;

import dev.hawser.archive.shard.Recipe;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.quorum.ArchiveStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a shard's leader knows of the entries that are not yet archived, and what it is doing about them. */
final class Unarchived {
    record Flush(long index, Archiver.Depth depth, CompletableFuture<Void> done) {
        boolean isMet(Look look, @Nullable Base published) {
            if (depth == Archiver.Depth.EVENTS) {
                return index <= look.through();
            }
            return published != null && published.end().index() > index && (depth == Archiver.Depth.VOLUME
                    || (published.sweptThrough() >= Math.min(index, published.rulings().lastRemoval())
                            && !Recipe.awaitsBlur(published)));
        }
    }

    /** A base that is in the store, and the seals so far on its statement. */
    static final class Proposal {
        final Base base;
        final long weight;
        final long madeAt;
        final Map<Integer, Seal> seals = new TreeMap<>();
        @Nullable
        ArchiveStatement statement;

        Proposal(Base base, long weight, long madeAt) {
            this.base = base;
            this.weight = weight;
            this.madeAt = madeAt;
        }
    }

    /** The entries that a restore would lose, as far as they have been looked at. */
    record Look(long after, long through, long firstEventMillis, Size size) {
        private static final long NO_EVENT = Long.MIN_VALUE;

        static Look withNoEvent(long after, long through) {
            return new Look(after, through, NO_EVENT, Size.noneThrough(through));
        }

        boolean hasEvent() {
            return firstEventMillis != NO_EVENT;
        }
    }

    /** Of the entries from a look's first event on: exactly through one index, and with an estimate through another. */
    record Size(long counted, long countedBytes, long through, long bytes) {
        static Size noneThrough(long index) {
            return new Size(index, 0, index, 0);
        }
    }

    final List<Flush> flushes = new ArrayList<>();
    final DamagedTables damagedTables = new DamagedTables();
    final LostHeads lostHeads = new LostHeads();
    Look look = Look.withNoEvent(-1, 0);
    /** When that look last covered all that was committed. */
    long lookedAt;
    /** When this leader first saw the look's first event. */
    long eventSeenAt;
    @Nullable
    Proposal proposal;
    /** The base of the newest certificate that has been read back from the store. */
    @Nullable
    Base published;
    /** Whether a flush has come since then, or a cut has met damage. */
    boolean readsAgain;
    /** Whether this leader has asked the store for certificates that its log lacks. */
    boolean hasListed;
    /** If there were any, the index that was then archived. Otherwise -1. */
    long overtakenAt = -1;
    /** What was committed when a volume fell due. Volumes go on to a control entry from there on. */
    long dueThrough;
    boolean isLooking;
    boolean isWorking;
    /** Whether an upload since the newest certificate has not read back. */
    boolean nameIsSpoilt;
    final long ledSince;
    long retryAt;
    /** Whether its last job failed. */
    boolean isFailing;
    /** How many proposals in a row have found no majority. */
    int abandoned;
    /** When this leader first saw that a volume will be needed; null while none will. */
    @Nullable
    Long waitingSince;

    /** Whether no restore can start from the published base, until the next has replaced some of its heads. */
    boolean hasLostHeads() {
        return !lostHeads.in(published).isEmpty();
    }

    /** Whether something other than a lack of time keeps it from being archived. */
    boolean isStuck() {
        return isFailing || abandoned > 0;
    }

    /** The least end of a volume that a flush insists on, or 0. */
    long wantedEnd() {
        return flushes.stream().filter(flush -> flush.depth != Archiver.Depth.EVENTS)
                .mapToLong(flush -> flush.index + 1).max().orElse(0);
    }

    long sweepsFrom() {
        return flushes.stream().filter(flush -> flush.depth == Archiver.Depth.SWEEP).mapToLong(flush -> flush.index + 1)
                .min().orElse(Long.MAX_VALUE);
    }

    Unarchived(long now) {
        ledSince = now;
        retryAt = now;
    }
}
