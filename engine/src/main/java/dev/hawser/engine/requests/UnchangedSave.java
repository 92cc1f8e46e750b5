package dev.hawser.engine.requests;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.engine.history.History;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.Store;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A save that equals its position's newest, and whose id may be in the archive. A second copy directly after that newest moves
 * nothing, so it is stored there if the archive does not answer.
 */
final class UnchangedSave {
    private final PendingAppend save;
    /** It passes over all that is trimmed. */
    private final AppendLookup assumed;

    private UnchangedSave(PendingAppend save, AppendLookup assumed) {
        this.save = save;
        this.assumed = assumed;
    }

    /** Null for any other write. It may wait for the disk. */
    static @Nullable UnchangedSave of(History history, int shard, PendingWrite write) {
        if (!(write instanceof PendingAppend save) || !save.isSave()
                || save.expectedVersion != Request.Append.ANY_VERSION) {
            return null;
        }
        long trimmed = history.trimmed(shard);
        Store.Head head = history.head(shard, save.unsequenced.streamKey());
        if (head.index() <= trimmed) {
            return null;
        }
        Event newest = SavedPosition.save(history, shard, save.unsequenced.streamKey(), head.version());
        Event event = save.unsequenced.events().getFirst();
        return Arrays.equals(newest.data(), event.data()) && Arrays.equals(newest.metadata(), event.metadata())
                ? new UnchangedSave(save, new AppendLookup(trimmed, head.version(), false))
                : null;
    }

    /** On the loop, to which the save comes back. */
    void askTheArchive(HostedShard shard, ShardSet set) {
        long patience = set.loop.timeouts.tokenWait();
        save.deadline += patience;
        // A read that is given up may still come back.
        CompletableFuture<Runnable> next = new CompletableFuture<>();
        var _ = next.thenAccept(set.loop::post);
        Runnable without = () -> goOn(assumed, assumed.version());
        set.waits.until(set.loop.now() + patience, () -> {}, () -> next.complete(without));
        Pending question = new Pending(save, reply -> next.complete(
                reply instanceof Reply.Failure failure && failure.isOfTheArchive()
                        ? without
                        : () -> save.answer(reply))) {
            @Override
            Payer payer() {
                return save.payer();
            }
        };
        UnsequencedAppend events = save.unsequenced;
        new Turns(shard, set, question, history -> {
            AppendLookup found = AppendLookup.of(history, shard, events, null);
            next.complete(() -> goOn(found, -1));
            return null;
        }).atTheArchive();
    }

    private void goOn(AppendLookup lookup, long onlyAfter) {
        save.lookup = lookup;
        save.onlyAfter = onlyAfter;
        save.run();
    }
}
