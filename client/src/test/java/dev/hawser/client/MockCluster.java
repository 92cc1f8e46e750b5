package dev.hawser.client;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Key;
import dev.hawser.api.Pass;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.protocol.trust.TenantProof;
import dev.hawser.transport.Acceptor;
import dev.hawser.transport.ClientPort;
import dev.hawser.transport.Identity;
import dev.hawser.transport.Protocol;
import dev.hawser.transport.Sockets;
import dev.hawser.transport.Trust;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Nodes with real client ports, in front of one shard that is a map. A test decides who leads and what goes wrong. */
final class MockCluster implements AutoCloseable {
    static final String KEY = Passes.newKey(new SecureRandom()).text(0);
    /** Returned by a script to leave a request unanswered. */
    static final Reply SILENCE = new Reply.Result(new byte[]{0});

    /** Overrides a node's answer, or returns null to leave it. */
    interface Script {
        Reply answer(int node, Request request);
    }

    record Seen(int node, Request request) {}

    static final ShardRange SHARDS = new ShardRange(0, 1, 1);
    /** Above the floors that tests set, short of removal. */
    private static final long SIGNERS_RANK = 9;

    final MockAuthority authority;
    private final List<Node> nodes = new ArrayList<>();
    private final Map<String, List<Event>> streams = new HashMap<>();
    private final Queue<Seen> seen = new ConcurrentLinkedQueue<>();
    volatile Script script = (node, request) -> null;
    /** How long a script's refusal takes. */
    volatile long refusalMillis;
    /** How long all the answers of these nodes take. */
    volatile Map<Integer, Long> distanceMillis = Map.of();
    volatile int leader = 1;
    volatile long routesVersion = 1;
    volatile List<Integer> members = List.of(1, 2, 3);
    /** Those of a move that is ordered and not yet recorded, if there is one. */
    volatile List<Integer> successors = List.of();
    volatile int listedNodes;
    volatile List<Integer> signers = List.of(2, 3);

    final class Node {
        final int id = nodes.size() + 1;
        final EventLoopGroup loop = Sockets.loops("mock-" + id, 1);
        final AtomicInteger connections = new AtomicInteger();
        final CountDownLatch thaw = new CountDownLatch(1);
        final List<Runnable> unanswered = new ArrayList<>();
        final ClientPort port;
        volatile Acceptor acceptor;
        volatile String address;
        volatile long keyFloor;
        volatile SslContext tls;

        Node() throws IOException {
            port = new ClientPort(shown -> (request, replyTo) -> {
                seen.add(new Seen(id, request));
                Reply reply = script.answer(id, request);
                if (SILENCE.equals(reply)) {
                    unanswered.add(() -> replyTo.accept(answer(id, request)));
                } else if (reply instanceof Reply.Failure && refusalMillis > 0) {
                    var unused = loop.schedule(() -> replyTo.accept(reply), refusalMillis, TimeUnit.MILLISECONDS);
                } else if (distanceMillis.containsKey(id)) {
                    var unused = loop.schedule(() -> replyTo.accept(answer(id, request)), distanceMillis.get(id),
                            TimeUnit.MILLISECONDS);
                } else {
                    replyTo.accept(reply != null ? reply : answer(id, request));
                }
            }, 1 << 30, refusal -> {});
            listenAt("127.0.0.1:0");
        }

        void listenAt(String where) throws IOException {
            acceptor = new Acceptor(loop, "clients", where, () -> tls, 100, secured -> {
                connections.incrementAndGet();
                port.serve(secured);
            }, refusal -> {});
            address = "127.0.0.1:" + acceptor.port();
        }

        void useKey(long rank) {
            tls = authority.issue(Identity.Role.NODE, id, rank)
                    .accepting(new Trust(authority.cluster(), Set.of(Identity.Role.CLIENT),
                            () -> List.of(authority.root)), Protocol.CLIENT);
        }

        /** Stops reading and writing with its sockets left open, as a paused process does. */
        void freeze() throws InterruptedException {
            CountDownLatch frozen = new CountDownLatch(1);
            loop.submit(() -> {
                frozen.countDown();
                return thaw.await(1, TimeUnit.MINUTES);
            });
            frozen.await();
        }

        /** Serves the requests that the script left unanswered, in order and in one frame. */
        void answerLate() {
            loop.execute(() -> {
                unanswered.forEach(Runnable::run);
                unanswered.clear();
            });
        }

        void kill() {
            acceptor.close();
        }
    }

    MockCluster(int size) throws IOException {
        while (nodes.size() < size) {
            nodes.add(new Node());
        }
        listedNodes = size;
        authority = new MockAuthority(nodes.stream().map(node -> node.address).toList());
        nodes.forEach(node -> node.useKey(1));
    }

    Node node(int id) {
        return nodes.get(id - 1);
    }

    Profile profile(Integer... seeds) {
        return new Profile(authority.cluster(), Stream.of(seeds).map(id -> node(id).address).toList(),
                List.of(authority.root), authority.issue(Identity.Role.CLIENT, 0, 0), KEY, List.of());
    }

    ClusterMap map() {
        return map(routesVersion, members);
    }

    ClusterMap map(long version, List<Integer> shardMembers) {
        return new ClusterMap(version,
                nodes.stream().limit(listedNodes).map(node -> new Reply.NodeRoute(node.id, node.address, node.keyFloor))
                        .toList(),
                List.of(new ClusterMap.Seating(0, List.of(authority.genesis.voters(Shards.DIRECTORY))),
                        new ClusterMap.Seating(0,
                                successors.isEmpty() ? List.of(shardMembers) : List.of(shardMembers, successors))));
    }

    Reply.Routes routes() {
        return map().routes(routesVersion);
    }

    /** The directory has one tenant, {@code t}. */
    Reply prove(ClusterMap map, List<Integer> signedBy, long rank) {
        return authority.prove(new DirectoryHead(map.version(), ClusterMap.digest(map.encode()), 1,
                TenantProof.leaf(Hash.ZERO, "t", SHARDS)), map, signedBy, rank);
    }

    /** The nodes that got requests of a type, in order. */
    List<Integer> got(Class<? extends Request> type) {
        return seen.stream().filter(each -> type.isInstance(each.request())).map(Seen::node).toList();
    }

    List<Integer> shownTheKey() {
        return seen.stream().filter(each -> provesTheKey(each.request())).map(Seen::node).toList();
    }

    synchronized List<Event> events(String stream) {
        return List.copyOf(streams.getOrDefault(stream, List.of()));
    }

    /** What a healthy node does. */
    synchronized Reply answer(int node, Request request) {
        Reply misrouted = new Reply.Failure(ErrorCode.MISROUTED, "not here", leader, routesVersion);
        if (request instanceof Request.ProveRoutes) {
            return prove(map(), signers, SIGNERS_RANK);
        } else if (request instanceof Request.Confirm) {
            return new Reply.Confirmation(routesVersion,
                    nodes.stream().map(each -> new Reply.Floor(each.id, each.keyFloor)).toList(), List.of());
        } else if (request.equals(Request.Routes.KEYLESS)) {
            return routes();
        } else if (!provesTheKey(request)) {
            return Reply.Failure.of(ErrorCode.UNAUTHENTICATED, "unknown key");
        } else if (request instanceof Request.Locate) {
            return new Reply.Located(SHARDS, new TenantProof(0, Hash.ZERO, List.of()).encode());
        } else if (request instanceof Request.History) {
            return new Reply.History(Anchor.ORIGINAL, Anchor.ORIGINAL, true);
        } else if (request instanceof Request.Append append) {
            return node == leader ? append(append) : misrouted;
        } else if (request instanceof Request.Read read) {
            return (successors.isEmpty() ? members : successors).contains(node) ? page(node, read) : misrouted;
        } else if (request instanceof Request.Feed feed) {
            return new Reply.FeedPage(List.of(), feed.after(), false);
        }
        return new Reply.Result(new byte[]{(byte) node});
    }

    private Reply append(Request.Append append) {
        List<Event> events = streams.computeIfAbsent(append.stream(), name -> new ArrayList<>());
        int repeat = events.indexOf(append.events().get(0));
        if (repeat >= 0) {
            return new Reply.Appended(repeat + 1L, "token", 0);
        }
        if (append.expectedVersion() >= 0 && append.expectedVersion() != events.size()) {
            return new Reply.Failure(ErrorCode.VERSION_CONFLICT, "conflict", 0, events.size());
        }
        events.addAll(append.events());
        return new Reply.Appended(events.size(), "token", 1);
    }

    private Reply page(int node, Request.Read read) {
        List<Event> events = events(read.stream());
        List<StoredEvent> page = new ArrayList<>();
        int version = read.from() > 0 ? (int) read.from() : read.backward() ? events.size() : 1;
        for (; version >= 1 && version <= events.size()
                && page.size() < read.limit(); version += read.backward() ? -1 : 1) {
            page.add(new StoredEvent(read.tenant(), read.stream(), version, version, 0, events.get(version - 1)));
        }
        return new Reply.Page(page, version > events.size() ? 0 : version, events.size(), "token", node);
    }

    @Override
    public void close() {
        for (Node node : nodes) {
            node.thaw.countDown();
            node.kill();
            node.loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    private static boolean provesTheKey(Request request) {
        Pass pass = Pass.parse(request.key());
        return pass != null && Arrays.equals(pass.name(), Objects.requireNonNull(Key.parse(KEY)).name());
    }
}
