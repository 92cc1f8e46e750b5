package dev.hawser.client;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.transport.NodeConnection;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What one lane believes about the cluster, all of it hints, and so which node a call should try next. */
final class Topology {
    /** Requests for a second opinion, after which the seeds that the first routes retire are asked too. */
    private static final int TRIES_TO_CONFIRM = 3;

    final Witnesses witnesses = new Witnesses();
    /** Ranks the nodes, differently for each client. */
    private final int taste = ThreadLocalRandom.current().nextInt() | 1;
    private final Shared shared;
    private final EventLoop loop;
    private final Link.Observer observer;
    private final List<Link> seeds = new ArrayList<>();
    private IntObjectHashMap<Link> links = new IntObjectHashMap<>();
    private final IntObjectHashMap<Long> keyFloors = new IntObjectHashMap<>();
    /** Every link that can have a connection, those to nodes that have left included until they have closed. */
    private final Set<Link> dialled = new LinkedHashSet<>();
    private List<Integer> nodes = List.of();
    private List<List<Integer>> members = List.of();
    private int[] leaders = new int[0];
    private long version = -1;
    private int opinionsSought;

    Topology(Shared shared, EventLoop loop, Link.Observer observer) {
        this.shared = shared;
        this.loop = loop;
        this.observer = observer;
        shared.seeds().forEach(address -> seeds.add(newLink(0, address)));
        Collections.shuffle(seeds);
    }

    /** The version of the routes in use, or -1 before the first. */
    long version() {
        return version;
    }

    /** Whether the routes are known well enough to show a key to the nodes that they name. */
    boolean trusted() {
        boolean loneNode = seeds.size() == 1 && nodes.size() == 1;
        return version >= 0 && (!shared.wary() || witnesses.confirmed() || loneNode);
    }

    int shardCount() {
        return members.size();
    }

    @Nullable
    Link link(int node) {
        return links.get(node);
    }

    boolean usable(int node) {
        Link link = links.get(node);
        return link != null && link.usable();
    }

    /** Takes a node's word for the routes. */
    void hear(int node, Reply.Routes told) {
        Reply.Routes believed = witnesses.hear(node, told);
        if (believed != null) {
            use(believed);
        }
    }

    /** Takes routes from this process's own copy of the directory. */
    void learn(Reply.Routes routes) {
        if (routes.version() > version) {
            use(routes);
        }
    }

    private void use(Reply.Routes routes) {
        version = routes.version();
        members = routes.shards();
        leaders = Arrays.copyOf(leaders, members.size());
        IntObjectHashMap<Link> before = links;
        links = new IntObjectHashMap<>();
        before.keySet().forEach(node -> keyFloors.put(node, (Long) KeyRank.NONE_VALID));
        for (Reply.NodeRoute route : routes.nodes()) {
            keyFloors.put(route.id(), (Long) route.keyFloor());
            if (route.isMember()) {
                links.put(route.id(), linkFor(route, before.get(route.id())));
            }
        }
        nodes = links.keySet().stream().sorted().toList();
        for (Link link : List.copyOf(dialled)) {
            link.closeIfBelow(keyFloor(link.node()));
            if (!link.equals(links.get(link.node())) && !seeds.contains(link)) {
                link.close("has left that address");
                dialled.remove(link);
            }
        }
    }

    private Link linkFor(Reply.NodeRoute route, @Nullable Link old) {
        if (old != null && old.address.equals(route.address())) {
            return old;
        }
        // Keeping the seed's connection spares a short-lived client a second handshake.
        return seeds.stream().filter(seed -> seed.node() == route.id() && seed.address.equals(route.address()))
                .findFirst().orElseGet(() -> newLink(route.id(), route.address()));
    }

    void leads(int shard, int node) {
        leaders[shard] = node;
    }

    /** The candidate for a call that comes after {@code node}, or 0 if there are none. */
    int after(Call call, int node) {
        List<Integer> candidates = candidates(call);
        return candidates.isEmpty() ? 0 : candidates.get((candidates.indexOf(node) + 1) % candidates.size());
    }

    /** One of a call's candidates at random, or 0 if there are none. */
    int any(Call call) {
        List<Integer> candidates = candidates(call);
        return candidates.isEmpty() ? 0 : candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    /** The best node for a call that is not pinned, or null if none is fit; the call's setback then says why. */
    @Nullable
    Link choose(Call call) {
        Link link = call.hint == Call.ANOTHER_WITNESS
                ? anotherWitness()
                : links.get(call.hint != 0 ? call.hint : favourite(call));
        call.hint = 0;
        if (link != null && link.usable()) {
            return link;
        }
        List<Integer> candidates = candidates(call);
        int count = candidates.size();
        // Members are listed in the order in which they succeed a leader.
        int start = call.lastNode != 0
                ? candidates.indexOf(call.lastNode) + 1
                : call.isAppend() || count == 0 ? 0 : lessBusyOfTwo(candidates);
        boolean anyNodeWillDo = call.shard == Call.NO_SHARD && call.lastNode == 0;
        for (int i = anyNodeWillDo ? 0 : count; i < 2 * count; i++) {
            Link next = links.get(candidates.get((start + i) % count).intValue());
            if (next != null) {
                link = next;
                // The first round, if there is one, takes only connections that exist.
                if (i < count ? link.isOpen() : link.usable()) {
                    return link;
                }
            }
        }
        if (mayAskSeeds(call)) {
            for (int i = 0; i < seeds.size(); i++) {
                link = seeds.get((call.attempts + i) % seeds.size());
                if (link.usable()) {
                    return link;
                }
            }
        }
        if (link != null) {
            call.setback = link.setback();
        }
        return null;
    }

    /** Whether the call can go to a node that the routes do not name, or before there are any. */
    boolean mayAskSeeds(Call call) {
        return call.pinned == 0 && call.request instanceof Request.Routes && call.request.equals(routesFor(call));
    }

    /** How to ask for routes on behalf of a call. */
    Request routesFor(Call call) {
        return shared.wary() ? Request.Routes.KEYLESS : new Request.Routes(call.request.key());
    }

    /** A place in the list at random, but a node that is slow to answer reads soon gets few more. */
    private int lessBusyOfTwo(List<Integer> candidates) {
        int count = candidates.size();
        int first = ThreadLocalRandom.current().nextInt(count);
        int waiting = readBacklog(candidates.get(first));
        if (waiting == 0 || count == 1) {
            return first;
        }
        int second = (first + ThreadLocalRandom.current().nextInt(1, count)) % count;
        return readBacklog(candidates.get(second)) < waiting ? second : first;
    }

    private int readBacklog(int node) {
        Link link = links.get(node);
        return link == null ? 0 : link.readBacklog();
    }

    /** Only the seeds can show that the first routes were false, since those may name no honest node. */
    private @Nullable Link anotherWitness() {
        opinionsSought++;
        boolean askSeeds = !witnesses.confirmed() && seeds.size() > 1;
        List<Link> others = new ArrayList<>(askSeeds ? seeds : links.values());
        Collections.shuffle(others);
        return others.stream().filter(link -> link.node() != witnesses.last() && link.usable()).findFirst()
                .orElse(null);
    }

    private int favourite(Call call) {
        if (call.isAppend()) {
            return leaders[call.shard];
        }
        int near = shared.options().nearNode();
        if (near != 0 && call.lastNode == 0 && candidates(call).contains(near)) {
            return near;
        }
        // A feed's shards lie mixed in each node's log, so every node that serves some reads them all from its disk.
        return call.lastNode == 0 && call.request instanceof Request.Feed feed && feed.waitMillis() <= 1
                ? candidates(call).stream().max(Comparator.comparingInt(node -> node * taste)).orElse(0)
                : 0;
    }

    private List<Integer> candidates(Call call) {
        return call.shard == Call.NO_SHARD ? nodes : members.get(call.shard);
    }

    /** Whether the cluster has never answered, and every seed has failed since {@code time}. */
    boolean unreachableSince(long time) {
        return version < 0 && seeds.stream().allMatch(seed -> seed.failedSince(time));
    }

    void tick(int millis) {
        List.copyOf(dialled).forEach(link -> link.tick(millis));
    }

    private long keyFloor(int node) {
        Long floor = keyFloors.get(node);
        return floor == null || (shared.options().retiredKeysAccepted() && floor < KeyRank.NONE_VALID) ? 0 : floor;
    }

    private Link newLink(int node, String address) {
        return new Link(node, address, this::dial, shared.passes(), observer, loop);
    }

    private CompletableFuture<NodeConnection> dial(Link link) {
        dialled.add(link);
        boolean floorsInDoubt = !witnesses.confirmed() && opinionsSought > TRIES_TO_CONFIRM
                && !links.containsValue(link);
        try {
            return NodeConnection.open(loop, shared.tls().get(), link.address, link.node(),
                    floorsInDoubt ? node -> 0 : this::keyFloor,
                    Link.GIVE_UP_MILLIS, link);
        } catch (IllegalArgumentException badAddress) {
            return CompletableFuture.failedFuture(badAddress);
        }
    }
}
