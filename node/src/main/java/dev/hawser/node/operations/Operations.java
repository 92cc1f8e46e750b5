package dev.hawser.node.operations;

import static dev.hawser.engine.requests.RequestHandler.UNAUTHENTICATED;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import dev.hawser.engine.Engine;
import dev.hawser.engine.replicas.RequestRefusedException;
import dev.hawser.engine.requests.RequestHandler;
import dev.hawser.node.runtime.Alarms;
import dev.hawser.node.runtime.NodeThreads;
import dev.hawser.pools.Footprint;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.transport.ClientPort;
import dev.hawser.wire.MalformedException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The named operations that {@link Request.Call} reaches. Each call has a virtual thread, so a handler may block. */
public final class Operations {
    /** A virtual thread's stack, and what a handler may use without asking. */
    private static final int CALL_BYTES = 32 << 10;
    private static final ScopedValue<Running> RUNNING = ScopedValue.newInstance();
    private static final Credential NOBODY = Credential.of(Id128.ZERO, Access.REVOKED, Set.of(), "");
    private static final Reply NO_SUCH_OPERATION = Reply.Failure.of(ErrorCode.BAD_REQUEST,
            "this node has no such operation");
    private static final Reply NOT_CURRENT = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "this node is starting, is cut off, or has no shards");
    private static final Reply OUT_OF_TOUCH = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "this node is running, but is starting or cut off from a majority, so it cannot tell whether that key is"
                    + " revoked; start or reconnect the others, or use the admin profile with its authority file");

    /** The credential is valid; what it may do is for the handler to check, unless it was registered for admins. */
    public interface Handler {
        Reply call(Credential credential, Request.Call call) throws Exception;
    }

    private record Running(Reservation reservation, Executor bulk) {}

    private final Directory directory;
    private final Alarms alarms;
    private final Map<String, Handler> handlers = new ConcurrentHashMap<>();
    private final Map<String, IntFunction<Handler>> forNodes = new ConcurrentHashMap<>();
    private final Set<String> keyless = ConcurrentHashMap.newKeySet();
    private final Set<String> forAuthority = ConcurrentHashMap.newKeySet();
    private final BooleanSupplier directoryIsCurrent;
    private final BooleanSupplier mayHonourKeys;
    private final NodeThreads threads;

    public Operations(Engine engine, Alarms alarms, NodeThreads threads) {
        this.threads = threads;
        directoryIsCurrent = engine::mayShowTenants;
        mayHonourKeys = engine::mayHonourKeys;
        directory = engine.directory();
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

    /** For a call that carries its own proof. The handler is given a credential that allows nothing. */
    public void registerKeyless(String name, Handler handler) {
        registerBlocking(name, handler);
        keyless.add(name);
    }

    /** For a caller whose certificate shows an authority that the bundle has in force, whatever the directory's copy says. */
    public void registerForAuthority(String name, Handler handler) {
        forAuthority.add(name);
        registerKeyless(name, handler);
    }

    /** Runs an operation for a caller who has proved by other means that it may. Call it from a handler. */
    public Reply callAsAdmin(String operation, byte[] body) throws Exception {
        return Objects.requireNonNull(handlers.get(operation)).call(
                Credential.of(Id128.ZERO, Access.ADMIN, Set.of(), ""),
                new Request.Call("", operation, body));
    }

    /** Runs a brief operation that came by way of a peer, for a credential that has signed it. */
    Reply callAs(Credential credential, String operation, byte[] body) {
        Handler handler = handlers.get(operation);
        return handler == null ? NO_SUCH_OPERATION : run(handler, credential, new Request.Call("", operation, body));
    }

    /** For a call that a node makes in its own name, by its certificate. No credential reaches it, and it
     * is refused while this node's directory is not current. */
    public void registerForNodes(String name, BiFunction<Integer, byte[], Reply> handler) {
        forNodes.put(name, node -> (_,
                call) -> directoryIsCurrent.getAsBoolean() ? handler.apply(node, call.body()) : NOT_CURRENT);
    }

    /** Serves the connection of a node whose key is in force: its own calls here, and the rest by {@code others}. */
    public ClientPort.Handler servingNode(int node, ClientPort.Handler others) {
        // Not the tenant that the call names, which is only that node's word.
        Payer payer = Payer.credential("node " + node);
        return new ClientPort.Handler() {
            @Override
            public void handle(Request request, Reservation reservation, Consumer<Reply> reply) {
                IntFunction<Handler> own = nodesHandlerOf(request);
                if (own == null) {
                    others.handle(request, reservation, reply);
                } else {
                    start(own.apply(node), NOBODY, (Request.Call) request, reservation, reply);
                }
            }

            @Override
            public Payer requestPayer(Request request) {
                return nodesHandlerOf(request) == null ? others.requestPayer(request) : payer;
            }

            @Override
            public Payer connectionPayer(Request request) {
                return others.connectionPayer(request);
            }
        };
    }

    private @Nullable IntFunction<Handler> nodesHandlerOf(Request request) {
        return request instanceof Request.Call call ? forNodes.get(call.operation()) : null;
    }

    /** For admins, and for credentials of these roles. */
    public void registerForAdmins(String name, Handler handler, Access... roles) {
        List<Access> allowed = List.of(roles);
        registerBlocking(name, (credential, call) -> credential.admin() || allowed.contains(credential.access())
                ? handler.call(credential, call)
                : Reply.Failure.of(ErrorCode.FORBIDDEN,
                        "this needs an admin credential, such as the one in admin.profile"));
    }

    /**
     * For a handler that shows tenants' names or data. A node that has just started, or is cut off, may honour a credential
     * that was revoked while it was away. Other handlers must work then for the authority's holder, who brings it back by them.
     */
    public Handler onceCurrent(Handler handler) {
        return (credential, call) -> {
            if (!directoryIsCurrent.getAsBoolean()) {
                return NOT_CURRENT;
            }
            // It may have caught up since the call was let in.
            return directory.authenticate(call.key(), System.currentTimeMillis()) == null
                    ? UNAUTHENTICATED
                    : handler.call(credential, call);
        };
    }

    /** For a handler, before it uses more: adds to its call's reservation, or ends the call as overloaded. */
    public static void reserve(Resource resource, long amount) {
        reserve(RUNNING.get().reservation(), resource, amount);
    }

    /** For a handler that is about to make a proof, whose size it cannot know yet. */
    public static void reserveProof() {
        Reservation reservation = RUNNING.get().reservation();
        if (reservation.isPayerOutOfMemory()) {
            throw new RequestRefusedException(reservation.refusal(Resource.BYTES));
        }
        reserve(reservation, Resource.PROOFS, 1);
    }

    /** For a handler that reads much: waits for its payer's turn at the bulk threads, reserves, and works there. */
    public static <T> T inTurn(long bytes, Supplier<T> work) {
        Running running = RUNNING.get();
        try {
            return CompletableFuture.supplyAsync(() -> {
                reserve(running.reservation(), Resource.BYTES, bytes);
                return work.get();
            }, running.bulk()).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static void reserve(Reservation reservation, Resource resource, long amount) {
        if (!reservation.add(resource, amount)) {
            throw new RequestRefusedException(reservation.refusal(resource));
        }
    }

    /** {@code holdsAuthority} is asked only where no key will do, or the node cannot tell whether the caller's is revoked. */
    public void handle(Request.Call call, BooleanSupplier holdsAuthority, Reservation reservation,
            Consumer<Reply> reply) {
        boolean keyed = !keyless.contains(call.operation());
        // Before the key is looked up, since catching up both ends the doubt and brings the revocation.
        boolean inDoubt = keyed && !mayHonourKeys.getAsBoolean();
        long version = directory.version();
        Credential credential = keyed ? directory.authenticate(call.key(), System.currentTimeMillis()) : NOBODY;
        Handler handler = handlers.get(call.operation());
        if (credential == null) {
            reply.accept(Directory.notBefore(call.key()) > version
                    ? Reply.Failure.of(ErrorCode.BEHIND, "this node has not yet heard of that credential")
                    : RequestHandler.refusalOfKey(directory, call.key(), System.currentTimeMillis()));
        } else if (handler == null) {
            reply.accept(NO_SUCH_OPERATION);
        } else if (inDoubt && !holdsAuthority.getAsBoolean()) {
            reply.accept(OUT_OF_TOUCH);
        } else if (forAuthority.contains(call.operation()) && !holdsAuthority.getAsBoolean()) {
            reply.accept(Reply.Failure.of(ErrorCode.FORBIDDEN, "this needs the admin profile with its authority file"));
        } else {
            start(handler, credential, call, reservation, reply);
        }
    }

    private void start(Handler handler, Credential credential, Request.Call call, Reservation reservation,
            Consumer<Reply> reply) {
        if (!reservation.add(Resource.CALLS, 1)) {
            reply.accept(reservation.refusal(Resource.CALLS));
        } else {
            Running running = new Running(reservation, threads.bulk(reservation.payer()));
            Thread.startVirtualThread(() -> reply.accept(keep(call, reservation,
                    ScopedValue.where(RUNNING, running).call(() -> run(withStack(handler), credential, call)))));
        }
    }

    /** Gives back all but the reply's memory. The outcome of a change is never withheld. */
    private static Reply keep(Request.Call call, Reservation reservation, Reply reply) {
        reservation.resize(Resource.CALLS, 0);
        reservation.resize(Resource.PROOFS, 0);
        return reservation.resize(Resource.BYTES, Footprint.REQUEST_BYTES + Footprint.of(reply)) || !call.isQuery()
                ? reply
                : reservation.refusal(Resource.BYTES);
    }

    private static Handler withStack(Handler handler) {
        return (credential, call) -> {
            reserve(Resource.BYTES, CALL_BYTES);
            return handler.call(credential, call);
        };
    }

    private Reply run(Handler handler, Credential credential, Request.Call call) {
        try {
            return handler.call(credential, call);
        } catch (RequestRefusedException e) {
            return e.failure();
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
