package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Guard;
import dev.hawser.api.Reply;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Eras;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.log.TenantSalt;
import dev.hawser.protocol.log.Token;
import dev.hawser.protocol.quorum.ColdStart;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The restores and recoveries that a shard's log has been through. A cursor carries a short name for those that it was read after, so a
 * later replica can tell how much of the reader's log it has kept.
 *
 * @param starts a cursor's name covers the last of these too, since a put-back may have left no other trace
 * @param salt for the feed of a tenant that may have the name of a lost one, whose histories are not its own, and for that of all
 *     tenants once the directory has been recovered
 */
record Lineage(Eras eras, int shard, List<RecoveryRecord.Fork> forks, List<ColdStart> starts, TenantSalt salt) {
    /** Spreads a cold start's name over a history's, and its inverse takes it out again. */
    private static final int SPREAD = 0x9E3779B1;
    private static final int GATHER = 0x0E8B2F51;

    Lineage(Eras eras, int shard, List<RecoveryRecord.Fork> forks) {
        this(eras, shard, forks, List.of(), TenantSalt.NONE);
    }

    /** On the loop: that in which an entry would commit, if it were proposed now. */
    static Lineage toCommit(Loop loop, HostedShard shard) {
        return new Lineage(loop.directory.eras(), shard.id, shard.replica.history().forks(),
                shard.replica.log().committedColdStarts(), TenantSalt.NONE);
    }

    /** That of the committed entries. */
    static Lineage committed(LoopView loop, HostedShard shard, TenantSalt salt) {
        return new Lineage(loop.directory.eras(), shard.id, shard.replica.log().committedHistory().forks(),
                shard.replica.log().committedColdStarts(), salt);
    }

    Reply.History forWriters(int directory, boolean guards, long committed) {
        int name = nameOfRecoveries();
        return new Reply.History(name, directory, guards, IntStream.rangeClosed(fewestStarts(), starts.size())
                .mapToObj(started -> new Reply.History.Part(name ^ mark(started), untilNextStart(started, committed)))
                .toList());
    }

    /** A full list no longer shows which start came first. */
    private int fewestStarts() {
        return starts.size() == ColdStart.MOST ? 1 : 0;
    }

    private long untilNextStart(int started, long end) {
        return started < starts.size() ? Math.min(end, starts.get(started).index() - 1) : end;
    }

    /** For {@link Anchor#history}. */
    int name() {
        return nameOfRecoveries() ^ mark(starts.size());
    }

    private int nameOfRecoveries() {
        return name(eras.all().size(), forks.size());
    }

    /** Null if a write with this guard may be proposed. */
    Reply.@Nullable Failure refusalOf(Guard guard) {
        if (guard.isOfName()) {
            return guard.history() == nameOfRecoveries() ? null : Reply.Failure.ofHistory(nameOfRecoveries());
        }
        return guard.history() == name() ? null : Reply.Failure.ofAnotherHistory(shard);
    }

    /** With whichever of these salts that history was named, if any. */
    Lineage asNamed(int history, List<TenantSalt> salts) {
        return salts.stream().map(other -> new Lineage(eras, shard, forks, starts, other))
                .filter(other -> other.knows(history)).findFirst().orElse(this);
    }

    /** Of the log after so many of the cold starts that it lists. It leaves the lowest bit alone, so no name becomes unknown or original. */
    private int mark(int started) {
        return started == 0 ? 0 : (starts.get(started - 1).name() * SPREAD) << 1;
    }

    /** Whether it is this history after any cold start. One in 4,096 other names passes too, and then only gets another refusal. */
    private boolean hasSameRecoveries(int history) {
        int mark = history ^ nameOfRecoveries();
        return (mark & 1) == 0 && (mark * GATHER) >>> (ColdStart.NAME_BITS + 1) == 0;
    }

    /** Of the history after so many restores and recoveries. An era's term and a recovery's id are both random. */
    private int name(int restores, int recoveries) {
        int mixed = Long.hashCode((restores == 0 ? 0 : eras.all().get(restores - 1).term())
                ^ (recoveries == 0 ? 0 : forks.get(recoveries - 1).id().high()));
        return salt.mix(mixed == Anchor.UNKNOWN ? Anchor.ORIGINAL : mixed);
    }

    /**
     * The refusal for a cursor that the log does not hold, or that has no hash to show it. Null if no restore or recovery explains that.
     * A cursor of an unknown history may have parted from this one anywhere, so its reader is sure to share only the start.
     */
    Reply.@Nullable Failure lossOf(Anchor seen) {
        Since since = since(seen.history());
        if (since != null) {
            return loss(seen, since.kept, since.shared);
        } else if (seen.history() != Anchor.UNKNOWN && hasSameRecoveries(seen.history())) {
            return null;
        }
        return loss(seen, seen.history() == Anchor.UNKNOWN ? keptSince(0, 0) : 0, 0);
    }

    /** Whether this log has ever had that name. */
    boolean knows(int history) {
        return since(history) != null;
    }

    /** How far restores and recoveries have kept a log, and how far it is sure to be the one that was read. */
    private record Since(long kept, long shared) {}

    private @Nullable Since since(int history) {
        for (int restores = 0; restores <= eras.all().size(); restores++) {
            for (int recoveries = 0; recoveries <= forks.size(); recoveries++) {
                for (int started = fewestStarts(); started <= starts.size(); started++) {
                    if ((name(restores, recoveries) ^ mark(started)) == history) {
                        long kept = keptSince(restores, recoveries);
                        boolean isKept = started == 0 || starts.get(started - 1).index() <= kept;
                        return new Since(kept, isKept ? untilNextStart(started, kept) : 0);
                    }
                }
            }
        }
        return null;
    }

    private long keptSince(int restores, int recoveries) {
        return LongStream.concat(eras.all().stream().skip(restores).mapToLong(era -> era.cut(shard).index()),
                forks.stream().skip(recoveries).mapToLong(RecoveryRecord.Fork::shared)).min().orElse(Long.MAX_VALUE);
    }

    private Reply.@Nullable Failure loss(Anchor seen, long kept, long shared) {
        if (seen.index() <= kept) {
            return null;
        }
        String why = seen.fingerprint() == Anchor.UNKNOWN
                ? "a bare index, or a cursor of 0.1.0, cannot show that it is from after a recovery or a restore"
                : "the cursor is past entries that a recovery or a restore lost";
        return loss(why, shared);
    }

    Reply.Failure loss(String why, long shared) {
        return new Reply.Failure(ErrorCode.LOST_IN_RESTORE,
                why + ": shard " + shard
                        + (shared == 0 ? " must be read again from its start" : " was kept through entry " + shared)
                        + "; its reader may have seen events that are gone, and can go on by accepting that loss",
                0, shared);
    }

    /** A token has its term, so the directory alone can tell whether a restore lost it, whichever shard it is of. Null if none did. */
    static Reply.@Nullable Failure lossOf(Eras eras, Token token) {
        Era.Cut cut = eras.loser(token.shard(), token.position().term(), token.position().index());
        return cut == null
                ? null
                : new Reply.Failure(ErrorCode.LOST_IN_RESTORE, "the token names an entry that a restore lost: shard "
                        + token.shard() + " was kept through entry " + cut.index()
                        + "; append its events again, with the same ids", 0, cut.index());
    }
}
