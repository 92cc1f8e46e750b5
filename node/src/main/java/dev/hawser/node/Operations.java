package dev.hawser.node;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Credential;
import dev.hawser.directory.Directory;
import dev.hawser.wire.MalformedException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The named operations that {@link Request.Call} reaches. Each call has a virtual thread, so a handler may block. */
public final class Operations {
    private static final int MAX_RUNNING = 1024;
    private static final Reply UNAUTHENTICATED = Reply.Failure.of(ErrorCode.UNAUTHENTICATED,
            "the credential is unknown or revoked");

    /** The credential is valid; what it may do is for the handler to check, unless it was registered for admins. */
    public interface Handler {
        Reply call(Credential credential, Request.Call call) throws Exception;
    }

    private final Directory directory;
    private final Alarms alarms;
    private final Map<String, Handler> handlers = new ConcurrentHashMap<>();
    private final BooleanSupplier directoryIsCurrent;
    /** Apart, so that no tenant can keep operators out. */
    private final Semaphore runningForAdmins = new Semaphore(MAX_RUNNING);
    private final Semaphore runningForOthers = new Semaphore(MAX_RUNNING);

    Operations(Directory directory, BooleanSupplier directoryIsCurrent, Alarms alarms) {
        this.directoryIsCurrent = directoryIsCurrent;
        this.directory = directory;
        this.alarms = alarms;
    }

    public void register(String name, BiFunction<Credential, byte[], CompletableFuture<Reply>> handler) {
        registerBlocking(name, (credential, call) -> handler.apply(credential, call.body()).get());
    }

    public void registerBlocking(String name, Handler handler) {
        if (handlers.putIfAbsent(name, handler) != null) {
            throw new IllegalArgumentException("there is already an operation called " + name);
        }
    }

    public void registerForAdmins(String name, Handler handler) {
        registerBlocking(name, (credential, call) -> credential.admin()
                ? handler.call(credential, call)
                : Reply.Failure.of(ErrorCode.FORBIDDEN,
                        "this needs an admin credential, such as the one in admin.profile"));
    }

    /**
     * For a handler that shows tenants' names or data. A node that has just started, or is cut off, may honour a credential
     * that was revoked while it was away. Other handlers must work then, since they are how an operator brings it back.
     */
    public Handler onceCurrent(Handler handler) {
        return (credential, call) -> {
            if (!directoryIsCurrent.getAsBoolean()) {
                return Reply.Failure.of(ErrorCode.UNAVAILABLE, "this node is starting, or is cut off");
            }
            // It may have caught up since the call was let in.
            return directory.authenticate(call.key()) == null ? UNAUTHENTICATED : handler.call(credential, call);
        };
    }

    void handle(Request.Call call, Consumer<Reply> reply) {
        long version = directory.version();
        Credential credential = directory.authenticate(call.key());
        Handler handler = handlers.get(call.operation());
        Semaphore running = credential != null && credential.admin() ? runningForAdmins : runningForOthers;
        if (credential == null) {
            reply.accept(Directory.notBefore(call.key()) > version
                    ? Reply.Failure.of(ErrorCode.BEHIND, "this node has not yet heard of that credential")
                    : UNAUTHENTICATED);
        } else if (handler == null) {
            reply.accept(Reply.Failure.of(ErrorCode.BAD_REQUEST, "this node has no such operation"));
        } else if (!running.tryAcquire()) {
            reply.accept(Reply.Failure.of(ErrorCode.OVERLOADED, "too many operations are running at this node"));
        } else {
            Thread.startVirtualThread(() -> {
                try {
                    reply.accept(run(handler, credential, call));
                } finally {
                    running.release();
                }
            });
        }
    }

    private Reply run(Handler handler, Credential credential, Request.Call call) {
        try {
            return handler.call(credential, call);
        } catch (Exception e) {
            Throwable cause = e instanceof ExecutionException ? Objects.requireNonNullElse(e.getCause(), e) : e;
            if (cause instanceof MalformedException) {
                return Reply.Failure.of(ErrorCode.BAD_REQUEST, "the request is malformed: " + cause.getMessage());
            }
            alarms.raise("the operation " + call.operation() + " failed: " + cause);
            return Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, call.operation() + " failed: " + cause);
        }
    }
}
