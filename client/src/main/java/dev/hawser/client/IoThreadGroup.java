package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.LeaseClock;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.ProofException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's I/O threads. Checks each request, bounds the memory in flight, and assigns it a thread. */
final class IoThreadGroup {
    private static final System.Logger LOG = System.getLogger(IoThreadGroup.class.getName());
    /** A callback that never returns must not keep an application from ending. */
    private static final int CLOSE_SECONDS = 10;

    private final Shared shared;
    private final SharedRounds rounds;
    private final @Nullable LocalProofs local;
    private final List<IoThread> ioThreads;
    /** A server's thread and connections for short replies, which then never wait behind another caller's pages. */
    private final @Nullable IoThread shortLane;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final Reply.Failure full;

    IoThreadGroup(Shared shared, Supplier<Io> threads, @Nullable Supplier<Reply> localProof) {
        this.shared = shared;
        List<Io> ios = Stream.generate(threads).limit(shared.options().threads()).toList();
        Io first = ios.get(0);
        // A round asks only so many seeds, and not the same ones for every client.
        List<String> seeds = new ArrayList<>(shared.seeds());
        Collections.rotate(seeds, first.random().nextInt());
        rounds = new SharedRounds(seeds, new LeaseClock(first::nanos, first::wallMillis));
        local = localProof == null
                ? null
                : new LocalProofs(Hash.parse(shared.cluster()), shared.retirements(), rounds, localProof);
        ioThreads = ios.stream().map(io -> new IoThread(shared, rounds, io)).toList();
        shortLane = local == null ? null : new IoThread(shared, rounds, threads.get());
        full = Reply.Failure.of(ErrorCode.OVERLOADED, "the client's unanswered requests fill its "
                + shared.options().memoryBytes() + " bytes; wait for some, or give it more memory");
    }

    String cluster() {
        return shared.cluster();
    }

    boolean isLinkBusy() {
        return Shared.isBusy(shared.linkBusyAt().get(), ioThreads.get(0).io.nanos());
    }

    /** Null until a node has proved one. */
    @Nullable
    ClusterMap provenMap() {
        ProvenRoutes proven = rounds.view().routes();
        return proven == null ? null : proven.map;
    }

    void send(Request request, boolean parsed, boolean strict, int pinned, long timeoutNanos, Consumer<Reply> onReply) {
        // A server or an importer has parsed the JSON, and nobody else has its arrays.
        boolean prepared = parsed || local != null;
        Reply.Failure refusal = Checks.refusal(request, prepared);
        if (refusal != null) {
            onReply.accept(refusal);
        } else if (request instanceof Request.Batch batch) {
            BatchParts.sendValid(batch, prepared,
                    (valid, then) -> submit(valid, prepared, strict, pinned, timeoutNanos, then), onReply);
        } else {
            submit(request, prepared, strict, pinned, timeoutNanos, onReply);
        }
    }

    private void submit(Request request, boolean prepared, boolean strict, int pinned, long timeoutNanos,
            Consumer<Reply> onReply) {
        try {
            if (local != null) {
                local.catchUp();
            }
        } catch (ProofException e) {
            onReply.accept(
                    Reply.Failure.of(ErrorCode.UNAVAILABLE, "this node cannot prove its routes: " + e.getMessage()));
            return;
        }
        int bytes = Checks.bytes(request);
        if (shared.heldBytes().addAndGet(bytes) > shared.options().memoryBytes()) {
            shared.heldBytes().addAndGet(-bytes);
            onReply.accept(full);
            return;
        }
        IoThread ioThread = ioThreadFor(request);
        PendingCall call = new PendingCall(prepared ? request : Snapshots.of(request), pinned, bytes,
                needsLease(request), ioThread.now(), timeoutNanos,
                onReply);
        call.strict = strict;
        ioThread.submit(call);
    }

    /** A node that has only a retired key can get no lease, and is given a new key by named operations alone. */
    private boolean needsLease(Request request) {
        return !(request instanceof Request.Call call
                && (call.isForRecovery() || (shared.options().retiredKeysAccepted() && call.isForEnrolling())));
    }

    /** A stream's appends keep to one I/O thread, as do a tenant's batches, so that they leave in their order. */
    private IoThread ioThreadFor(Request request) {
        if (shortLane != null && hasShortReply(request)) {
            return shortLane;
        }
        int hash = 0;
        if (request instanceof Request.Append append) {
            hash = 961 * append.tenant().hashCode() + append.stream().hashCode();
        } else if (request instanceof Request.Write write) {
            hash = write.tenant().hashCode();
        } else if (request instanceof Request.Read read) {
            hash = 961 * read.tenant().hashCode() + read.stream().hashCode();
        } else if (request instanceof Request.Feed feed) {
            hash = feed.shard();
        }
        return ioThreads.get(((hash * 0x9E3779B9) >>> 16) % ioThreads.size());
    }

    private static boolean hasShortReply(Request request) {
        return request instanceof Request.Write || (request instanceof Request.Read read && read.limit() == 1);
    }

    private Stream<IoThread> all() {
        return Stream.concat(ioThreads.stream(), Stream.ofNullable(shortLane));
    }

    boolean onIoThread() {
        return all().anyMatch(ioThread -> ioThread.io.isOwnThread());
    }

    void close() {
        if (!closed.compareAndSet(false, true)) {
            return;
        }
        CompletableFuture<?> ended = CompletableFuture.allOf(all()
                .map(ioThread -> ioThread.close().thenCompose(done -> ioThread.io.shutDown()))
                .toArray(CompletableFuture<?>[]::new));
        try {
            if (!onIoThread()) {
                ended.get(CLOSE_SECONDS, TimeUnit.SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException e) {
            LOG.log(System.Logger.Level.WARNING, "the client's threads have not ended; a callback may be blocking", e);
        }
    }
}
