package dev.hawser.node.operations;

import dev.hawser.admin.Wipes;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.archive.purge.LastLook;
import dev.hawser.engine.Engine;
import dev.hawser.engine.replicas.RequestRefusedException;
import dev.hawser.protocol.log.PurgeRecord;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Says how far a shard's removals are gone, after a {@link LastLook} that begins when it is asked. A large archive takes several calls. */
final class ArchiveLooks {
    private static final int AT_ONCE = 2;
    private static final int MOST_OPEN = 256;
    private static final int WAIT_SECONDS = 2;
    /** Then its asker has had enough answers from the other members. */
    private static final Executor AFTER_A_WHILE = CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS);

    private record Asked(int shard, long asker) {}

    private final Engine engine;
    private final Executor threads = Executors.newFixedThreadPool(AT_ONCE, Thread.ofVirtual().factory());
    private final Map<Asked, CompletableFuture<Wipes.Look>> open = new ConcurrentHashMap<>();

    ArchiveLooks(Engine engine) {
        this.engine = engine;
    }

    /** Null until it has ended. */
    Wipes.@Nullable Look ask(int shard, long asker) throws InterruptedException, ExecutionException {
        Asked asked = new Asked(shard, asker);
        CompletableFuture<Wipes.Look> look = open.get(asked);
        if (look == null) {
            PurgeRecord gone = ProofOperations.fromMajority(shard, engine.purgeProgress(shard)).record();
            if (gone == null) {
                return new Wipes.Look(0, null);
            }
            look = begin(asked, gone);
        }
        try {
            Wipes.Look ended = look.get(WAIT_SECONDS, TimeUnit.SECONDS);
            open.remove(asked, look);
            return ended;
        } catch (TimeoutException stillLooking) {
            return null;
        }
    }

    private CompletableFuture<Wipes.Look> begin(Asked asked, PurgeRecord gone) {
        if (open.size() >= MOST_OPEN) {
            throw new RequestRefusedException(
                    Reply.Failure.of(ErrorCode.UNAVAILABLE, "this node is looking at too many shards' archives"));
        }
        CompletableFuture<Wipes.Look> look = CompletableFuture.supplyAsync(
                () -> new Wipes.Look(gone.swept(), LastLook.objection(engine.histories().objects(asked.shard), gone)),
                threads);
        open.put(asked, look);
        var _ = look.whenCompleteAsync((_, _) -> open.remove(asked, look), AFTER_A_WHILE);
        return look;
    }
}
