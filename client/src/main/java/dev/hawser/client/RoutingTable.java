package dev.hawser.client;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.trust.ClusterMap;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One I/O thread's channels to the nodes of the proven routes, and which of them a call should try next. */
final class RoutingTable {
    private static final int MAX_SEEDS_ASKED = 8;
    /** Of a node's shards, how many with different members may be asked about it besides the directory. */
    private static final int MAX_WITNESS_SHARDS = 3;
    private static final int QUICK_ATTEMPTS = 3;
    /** More than the round trip between the zones of one region. */
    private static final long NEAR_NANOS = 5_000_000;

    final Detours detours;
    final Leaders leaders;
    private final Shared shared;
    private final Io io;
    private final NodeChannel.Observer observer;
    /** Ranks the nodes, differently for each client. */
    private final int taste;
    private final List<NodeChannel> seeds = new ArrayList<>();
    /** The members, and nodes that are newer than the routes, which only an operator's recovery calls may use. */
    private IntObjectHashMap<NodeChannel> channels = new IntObjectHashMap<>();
    /** Every channel that can have a connection, those to nodes that have left included until they have closed. */
    private final Set<NodeChannel> dialled = new LinkedHashSet<>();
    private final Map<Integer, List<Integer>> witnessShards = new HashMap<>();
    private @Nullable ProvenRoutes proven;
    private Reply.@Nullable Routes hints;
    private List<Integer> nodes = List.of();
    private int revision;

    RoutingTable(Shared shared, Io io, NodeChannel.Observer observer) {
        this.shared = shared;
        this.io = io;
        this.observer = observer;
        detours = new Detours(io, shared.passes(), observer, this::keyFloor);
        leaders = new Leaders(shared.leaders());
        taste = io.random().nextInt() | 1;
        shared.seeds().forEach(address -> seeds.add(newLink(0, address)));
    }

    boolean isProven() {
        return proven != null;
    }

    ProvenRoutes proven() {
        return Objects.requireNonNull(proven);
    }

    ClusterMap map() {
        return proven().map;
    }

    /** Whether the proven routes name the node, and have not removed it. */
    boolean isMember(int node) {
        return proven != null && node >= 1 && node <= map().nodes().size() && channels.containsKey(node);
    }

    boolean seats(PendingCall call, int node) {
        return call.shard == PendingCall.NO_SHARD ? isMember(node) : map().seating(call.shard).seats(node);
    }

    @Nullable
    NodeChannel link(int node) {
        return channels.get(node);
    }

    boolean usable(int node) {
        return reach(node) != null;
    }

    /** The direct channel to a node if it is usable, or else an open detour. */
    private @Nullable NodeChannel reach(int node) {
        NodeChannel channel = channels.get(node);
        return channel == null || channel.usable() ? channel : detours.to(node);
    }

    /** The channel that is kept to an address, as a member's or a seed's, unless another node has taken that address. */
    @Nullable
    NodeChannel linkAt(String address, int node) {
        NodeChannel member = channels.get(node);
        NodeChannel kept = member != null && member.address.equals(address)
                ? member
                : seeds.stream().filter(seed -> seed.address.equals(address)).findFirst().orElse(null);
        return kept == null || kept.metAnother() ? null : kept;
    }

    /** A channel for one question, which the routes cannot close and which refuses only the keys that are so known. */
    NodeChannel linkApart(String address, Retirements known) {
        return new NodeChannel(0, address, channel -> io.dial(address, 0, node -> keyFloor(known, node), channel),
                shared.passes(), new LastAnswer(io.nanos()), observer, io);
    }

    /** Takes the latest proven routes, and whatever the application's own source of routes says now. */
    void follow(@Nullable ProvenRoutes latest) {
        Supplier<Reply.Routes> source = shared.options().routes();
        Reply.Routes hinted = source == null ? null : source.get();
        boolean newHints = hinted != null && (hints == null || hinted.version() > hints.version());
        boolean newMap = latest != null && (proven == null || latest.map.version() != map().version());
        hints = newHints ? hinted : hints;
        proven = latest;
        if (newMap || newHints) {
            relink();
        }
    }

    /** Changes whenever a key floor may have risen. */
    int revision() {
        return revision;
    }

    private void relink() {
        revision++;
        IntObjectHashMap<NodeChannel> before = channels;
        channels = new IntObjectHashMap<>();
        List<Reply.NodeRoute> named = proven == null ? List.of() : map().nodes();
        for (Reply.NodeRoute route : named) {
            if (keyFloor(route.id()) < KeyRank.NONE_VALID) {
                channels.put(route.id(), linkFor(route, before.get(route.id())));
            }
        }
        nodes = channels.keySet().stream().sorted().toList();
        before.forEach((node, channel) -> {
            if (node > named.size() && keyFloor(node) < KeyRank.NONE_VALID) {
                channels.put(node, channel);
            }
        });
        addUnproven(hints == null ? List.of() : hints.nodes());
        witnessShards.clear();
        detours.relink(channels);
        for (NodeChannel channel : List.copyOf(dialled)) {
            channel.closeIfBelow(keyFloor(channel.node()));
            if (!channel.equals(channels.get(channel.node())) && !seeds.contains(channel)) {
                channel.close("has left that address");
                dialled.remove(channel);
            }
        }
    }

    /** Notes where nodes that the routes do not name are said to be. A certificate still shows who answers there. */
    void addUnproven(List<Reply.NodeRoute> said) {
        int named = proven == null ? 0 : map().nodes().size();
        for (Reply.NodeRoute route : said) {
            if (route.id() > named && route.isMember() && keyFloor(route.id()) < KeyRank.NONE_VALID
                    && !channels.containsKey(route.id())) {
                channels.put(route.id(), linkFor(route, null));
            }
        }
    }

    private NodeChannel linkFor(Reply.NodeRoute route, @Nullable NodeChannel old) {
        if (old != null && old.address.equals(route.address())) {
            return old;
        }
        // Keeping the seed's connection spares a short-lived client a second handshake.
        return seeds.stream().filter(seed -> seed.node() == route.id() && seed.address.equals(route.address()))
                .findFirst().orElseGet(() -> newLink(route.id(), route.address()));
    }

    List<Integer> directoryMembers() {
        return map().seating(Shards.DIRECTORY).generations().get(0);
    }

    /** Whom to ask for addresses: the profile's seeds or, without any, nodes that the application names. */
    List<NodeChannel> seeds() {
        List<NodeChannel> all = new ArrayList<>(seeds.isEmpty() ? channels.values() : seeds);
        while (all.size() > MAX_SEEDS_ASKED) {
            all.remove(io.random().nextInt(all.size()));
        }
        return all;
    }

    List<NodeChannel> anySeedAndMember() {
        return Stream.of(seeds, List.copyOf(channels.values())).filter(some -> !some.isEmpty())
                .map(some -> some.get(io.random().nextInt(some.size()))).distinct().toList();
    }

    /** The shards whose members can confirm a node for a request that concerns no shard. */
    List<Integer> witnessShards(int node) {
        return witnessShards.computeIfAbsent(node, key -> {
            Set<List<Set<Integer>>> sets = new HashSet<>();
            return IntStream.range(Shards.DIRECTORY, map().shardCount())
                    .filter(shard -> (shard == Shards.DIRECTORY || map().seating(shard).seats(node))
                            && sets.add(map().seating(shard).generations().stream().map(Set::copyOf).toList()))
                    .limit(1 + MAX_WITNESS_SHARDS).boxed().toList();
        });
    }

    /** The candidate for a call that comes after {@code node}, or 0 if there are none. */
    int after(PendingCall call, int node) {
        List<Integer> candidates = candidates(call);
        if (Hedges.isShortTokenRead(call) && call.attempts == 1) {
            List<Integer> near = near(candidates.stream().filter(other -> other != node).toList());
            candidates = candidates.stream().filter(other -> other == node || near.contains(other)).toList();
        }
        return candidates.isEmpty() ? 0 : candidates.get((candidates.indexOf(node) + 1) % candidates.size());
    }

    /** One of a call's candidates at random, or 0 if there are none. */
    int any(PendingCall call) {
        return anyOf(candidates(call));
    }

    /** One of the members that a call's shard is moving to, or has last moved to. */
    int anySuccessor(PendingCall call) {
        List<List<Integer>> generations = map().seating(call.shard).generations();
        return anyOf(generations.get(generations.size() - 1));
    }

    private int anyOf(List<Integer> some) {
        return some.isEmpty() ? 0 : some.get(io.random().nextInt(some.size()));
    }

    /** The best node for a call that is not pinned, or null if none is fit; the call's setback then says why. */
    @Nullable
    NodeChannel choose(PendingCall call) {
        int wanted = call.hint != 0 ? call.hint : favourite(call);
        call.hint = 0;
        NodeChannel channel = wanted != 0 && seats(call, wanted) ? channels.get(wanted) : null;
        NodeChannel way = channel == null ? null : reach(wanted);
        if (way != null) {
            return way;
        }
        List<Integer> candidates = candidates(call);
        int count = candidates.size();
        // Members are listed in the order in which they succeed a leader.
        int start = call.lastNode != 0
                ? candidates.indexOf(call.lastNode) + 1
                : call.isAppend() || count == 0 ? 0 : candidates.indexOf(lessBusyOfTwo(near(candidates)));
        boolean anyNodeWillDo = call.shard == PendingCall.NO_SHARD && call.attempts + call.leaseTries < QUICK_ATTEMPTS;
        for (int i = anyNodeWillDo ? 0 : count; i < 2 * count; i++) {
            NodeChannel next = channels.get(candidates.get((start + i) % count).intValue());
            if (next != null) {
                channel = next;
                // The first round, if there is one, takes only connections that exist.
                if (i < count ? channel.isOpen() : channel.usable()) {
                    return channel;
                }
            }
        }
        for (int i = 0; i < seeds.size() && !call.needsLease; i++) {
            channel = seeds.get((call.attempts + i) % seeds.size());
            if (channel.usable()) {
                return channel;
            }
        }
        if (channel != null) {
            call.setback = channel.setback();
        }
        return null;
    }

    /** The usable nodes, but for those that are so far away that another is likely to answer well before them. */
    private List<Integer> near(List<Integer> candidates) {
        long now = io.nanos();
        long soonest = Long.MAX_VALUE;
        for (int node : candidates) {
            NodeChannel channel = channels.get(node);
            soonest = channel == null ? soonest : Math.min(soonest, channel.likelyReadNanos(now));
        }
        List<Integer> near = new ArrayList<>(candidates.size());
        for (Integer node : candidates) {
            NodeChannel channel = channels.get(node.intValue());
            if (channel != null && channel.distance.nanos(now) - NEAR_NANOS <= soonest && channel.usable()) {
                near.add(node);
            }
        }
        return near.isEmpty() ? candidates : near;
    }

    /** One of the nodes at random, but one that is slow to answer reads gets few. */
    private int lessBusyOfTwo(List<Integer> candidates) {
        int count = candidates.size();
        int first = io.random().nextInt(count);
        int second = count == 1 ? first : (first + io.random().nextInt(1, count)) % count;
        NodeChannel one = channels.get(candidates.get(first).intValue());
        NodeChannel other = channels.get(candidates.get(second).intValue());
        boolean stays = one == null || other == null || io.random().nextDouble() < one.shareOfReadsBeside(other);
        return candidates.get(stays ? first : second);
    }

    private int favourite(PendingCall call) {
        if (call.isAppend()) {
            return leaders.likely(call.shard);
        }
        int near = shared.options().nearNode();
        if (near != 0 && call.lastNode == 0 && candidates(call).contains(near)) {
            return near;
        }
        // A feed's shards lie mixed in each node's log, so every node that serves some reads them all from its disk.
        return call.lastNode == 0 && call.request instanceof Request.Feed feed && feed.waitMillis() <= 1
                ? near(candidates(call)).stream().max(Comparator.comparingInt(node -> node * taste)).orElse(0)
                : 0;
    }

    List<Integer> candidates(PendingCall call) {
        if (call.shard == PendingCall.NO_SHARD) {
            return nodes;
        }
        List<Integer> settled = proven().routes.shards().get(call.shard);
        // A move can end long before the directory records it, so its new members are tried once the old have failed.
        if (!isMoving(call) || (call.attempts + call.leaseTries < settled.size() && settled.stream()
                .map(this::link).anyMatch(channel -> channel != null && !channel.inTrouble()))) {
            return settled;
        }
        return map().seating(call.shard).generations().stream().flatMap(List::stream).distinct().filter(this::isMember)
                .toList();
    }

    boolean isMoving(PendingCall call) {
        return call.shard != PendingCall.NO_SHARD && map().seating(call.shard).generations().size() > 1;
    }

    /**
     * Whether a call need not wait for the first routes, because every seed has failed since it began. Only an operator's
     * look at a cluster gives up on seeds that may yet start.
     */
    boolean isHopeless(PendingCall call) {
        return proven == null && !seeds.isEmpty() && seeds.stream()
                .allMatch(seed -> seed.failedSince(call.startedAt) && (!call.needsLease || seed.metAStranger()));
    }

    boolean isAny(Predicate<NodeChannel> state) {
        return dialled.stream().anyMatch(state);
    }

    void tick(int millis) {
        List.copyOf(dialled).forEach(channel -> channel.tick(millis));
        detours.tick(millis);
    }

    /** The highest floor that the profile, a proof or the application gives. */
    long keyFloor(int node) {
        return keyFloor(proven == null ? shared.retirements() : proven.known, node);
    }

    private long keyFloor(Retirements known, int node) {
        long floor = known.keyFloor(node);
        if (hints != null && node >= 1 && node <= hints.nodes().size() && hints.nodes().get(node - 1).id() == node) {
            floor = Math.max(floor, hints.nodes().get(node - 1).keyFloor());
        }
        return shared.options().retiredKeysAccepted() && floor < KeyRank.NONE_VALID ? 0 : floor;
    }

    private NodeChannel newLink(int node, String address) {
        LastAnswer lastAnswer = shared.lastAnswers().computeIfAbsent(address, first -> new LastAnswer(io.nanos()));
        return new NodeChannel(node, address, this::dial, shared.passes(), lastAnswer, observer, io);
    }

    private CompletableFuture<Io.Connection> dial(NodeChannel channel) {
        dialled.add(channel);
        return io.dial(shared.options().addressToDial(channel.node(), channel.address), channel.node(), this::keyFloor,
                channel);
    }
}
