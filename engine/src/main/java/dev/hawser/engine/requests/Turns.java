package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.history.Histories;
import dev.hawser.engine.history.History;
import dev.hawser.engine.history.NeedsArchiveException;
import dev.hawser.engine.history.NeedsTurnException;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardsView;
import dev.hawser.storage.DamagedException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The only way in which a request reads the log away from the loop. Work that turns out to read much begins again among the
 * scans, and work that needs the archive on the archive's threads, each in its payer's turn. The request is answered with
 * what the work returns, unless that is null or the replica has left in the meantime.
 */
record Turns(HostedShard shard, ShardsView set, Pending pending, Function<History, @Nullable Reply> work) {
    /** For work that reads no entry from the disk. */
    void onThisThread() {
        run(set.histories().local);
    }

    /** First come, first served, so only for a payer that has few there. */
    void amongShortReads() {
        set.loop().platform.offload(false, () -> run(set.histories().brief()));
    }

    /** For what a write must know. */
    void amongLookups() {
        set.loop().platform.offloadLookup(pending.payer(), () -> run(set.histories().brief()));
    }

    /** The work should end with what it has once its history {@link History#hasHadItsTurn has had its turn}. */
    void amongScans() {
        set.loop().platform.offload(pending.payer(), () -> run(set.histories().forOneTurn()));
    }

    void atTheArchive() {
        if (!set.histories().fetch(pending.payer(), this::run, () -> pending.answer(Histories.ARCHIVE_LATE))) {
            pending.answer(Histories.TOO_MANY);
        }
    }

    private void run(History history) {
        Reply reply;
        try {
            if (!pending.isStillAllowed()) {
                return;
            }
            reply = work.apply(history);
        } catch (NeedsTurnException longer) {
            amongScans();
            return;
        } catch (NeedsArchiveException older) {
            atTheArchive();
            return;
        } catch (StoreException failure) {
            set.histories().health.failed(failure);
            reply = Histories.ARCHIVE_FAILED;
        } catch (DamagedException damage) {
            if (!shard.isDropped()) {
                set.found(damage);
            }
            reply = Reply.Failure.of(ErrorCode.UNAVAILABLE, "this replica's copy is damaged, and is being repaired");
        } catch (RuntimeException | InternalError unexpected) {
            reply = set.loop().requestFailed(unexpected);
        }
        if (reply != null) {
            pending.answer(shard.isDropped() ? set.misrouted(shard.id) : reply);
        }
    }
}
