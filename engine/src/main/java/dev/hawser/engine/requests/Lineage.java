package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Eras;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.log.TenantSalt;
import dev.hawser.protocol.log.Token;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The restores and recoveries that a shard's log has been through. A cursor carries a short name for those that it was read after, so a
 * later replica can tell how much of the reader's log it has kept.
 *
 * @param salt for the feed of a tenant that may have the name of a lost one, whose histories are not its own
 */
record Lineage(Eras eras, int shard, List<RecoveryRecord.Fork> forks, TenantSalt salt) {
    Lineage(Eras eras, int shard, List<RecoveryRecord.Fork> forks) {
        this(eras, shard, forks, TenantSalt.NONE);
    }

    /** On the loop: that in which an entry would commit, if it were proposed now. */
    static Lineage toCommit(Loop loop, HostedShard shard) {
        return new Lineage(loop.directory.eras(), shard.id, shard.replica.history().forks());
    }

    /** For {@link Anchor#history}. */
    int name() {
        return name(eras.all().size(), forks.size());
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
        for (int restores = 0; restores <= eras.all().size(); restores++) {
            for (int recoveries = 0; recoveries <= forks.size(); recoveries++) {
                if (name(restores, recoveries) == seen.history()) {
                    long kept = keptSince(restores, recoveries);
                    return loss(seen, kept, kept);
                }
            }
        }
        return loss(seen, seen.history() == Anchor.UNKNOWN ? keptSince(0, 0) : 0, 0);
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
