package dev.hawser.directory.topology;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Retirements;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The directory at one moment, without its tenants and credentials. Immutable, so any thread may plan from it.
 *
 * @param replicas how many members a shard should have when there are nodes enough
 * @param setsPerNode how many replica sets the genesis put each node in
 * @param nodes by id from 1, removed ones included
 * @param placements the directory's own, then those of shards 0, 1, 2 and so on
 */
public record Topology(int replicas, int setsPerNode, List<NodeEntry> nodes, List<AuthorityKey> authorities,
        int authorityFloor, List<Placement> placements) {
    public int shardCount() {
        return placements.size() - 1;
    }

    /** Every shard's number, the directory's first. */
    public IntStream shards() {
        return IntStream.range(Shards.DIRECTORY, shardCount());
    }

    public boolean hasShard(int shard) {
        return shard >= Shards.DIRECTORY && shard < shardCount();
    }

    public Placement placement(int shard) {
        return placements.get(Shards.ordinal(shard));
    }

    public boolean hasNode(int id) {
        return id >= 1 && id <= nodes.size();
    }

    public NodeEntry node(int id) {
        return nodes.get(id - 1);
    }

    /** The nodes that have not been removed. */
    public List<NodeEntry> members() {
        return nodes.stream().filter(node -> !node.removed()).toList();
    }

    /** The nodes that may be given shards. */
    public List<NodeSpec> active() {
        return nodes.stream().filter(node -> node.state() == NodeState.ACTIVE).map(NodeEntry::spec).toList();
    }

    /**
     * The newest authority that a node's key floor is under. One that is only published may still be lost with a disk,
     * and nobody could check a key that it had enrolled straight at a node.
     */
    public int authorityInUse() {
        return members().stream().mapToInt(node -> KeyRank.authority(node.keyFloor())).max().orElse(authorityFloor);
    }

    public List<Integer> hostedShards(int node) {
        return shards().filter(shard -> placement(shard).hosts(node)).boxed().toList();
    }

    /** Whether the node waits for its first shard, and so has no shard peer to miss it. */
    public boolean isSpare(int node) {
        return node(node).state() == NodeState.ACTIVE && placements.stream().noneMatch(each -> each.hosts(node));
    }

    /** Whether a node that is drained or removed cannot leave the shard before this one has joined it. */
    public boolean departureAwaits(int shard, int joining) {
        Placement placement = placement(shard);
        return placement.target().contains(joining) && !placement.current().contains(joining)
                && placement.current().stream().map(this::node)
                        .anyMatch(node -> node.state() == NodeState.DRAINING || node.removed());
    }

    /** The nodes, other than removed ones, that share a shard with this one. */
    public Set<Integer> shardPeers(int node) {
        Set<Integer> peers = new TreeSet<>();
        for (Placement placement : placements) {
            if (placement.hosts(node)) {
                peers.addAll(placement.hosts());
            }
        }
        peers.removeIf(peer -> peer == node || node(peer).removed());
        return peers;
    }

    public Set<Integer> shardsChangedSince(Topology before) {
        Set<Integer> rekeyed = before.nodes.stream().filter(old -> old.keyFloor() != node(old.id()).keyFloor())
                .map(NodeEntry::id).collect(Collectors.toSet());
        return shards().filter(shard -> !placement(shard).equals(before.placement(shard))
                || (!rekeyed.isEmpty() && !Collections.disjoint(rekeyed, placement(shard).hosts())))
                .boxed().collect(Collectors.toCollection(TreeSet::new));
    }

    /**
     * A digest of what has been ordered for nodes, keys and shards. It stays the same while the cluster carries that
     * out, as when a move settles or a node takes up its key, so a long move keeps no order waiting.
     */
    public Hash asOrdered() {
        return Sha256.of(new WireWriter().number(authorities.size()).number(authorityFloor).list(nodes, (node, out) -> {
            node.spec().write(out);
            out.number(node.state().ordinal()).number(node.since()).number(node.newestRank());
        }).list(placements, (placement, out) -> out.number(placement.ordered())));
    }

    /** What a client needs of this, if the entry at {@code version} made it. */
    public ClusterMap map(long version) {
        return new ClusterMap(version,
                nodes.stream().map(node -> new Reply.NodeRoute(node.id(), node.spec().client(), node.keyFloor()))
                        .toList(),
                placements.stream().map(placement -> new ClusterMap.Seating(placement.settled(),
                        placement.generations().stream().skip(placement.settled()).map(Placement.Generation::voters)
                                .toList()))
                        .toList());
    }

    public Reply.Routes routes(long version) {
        return map(version).routes(version);
    }

    /** What a trust root or a profile keeps of the directory at this version. */
    public Retirements retirements(long version) {
        List<Placement.Generation> generations = placement(Shards.DIRECTORY).generations();
        return new Retirements(version, authorityFloor,
                nodes.stream().filter(node -> node.keyFloor() > KeyRank.of(authorityFloor, 1))
                        .collect(Collectors.toMap(NodeEntry::id, NodeEntry::keyFloor)),
                authorities.stream().filter(each -> each.epoch() >= authorityFloor || each.isOfDrill())
                        .collect(Collectors.toMap(AuthorityKey::epoch, each -> each.key().bits().toString())),
                IntStream.range(0, generations.size()).boxed()
                        .collect(Collectors.toMap(at -> at, at -> generations.get(at).voters())),
                placement(Shards.DIRECTORY).settled(), 0, shardSigners());
    }

    /** Empty unless this cluster descends from a restore drill. */
    public List<AuthorityKey> drillAuthorities() {
        return authorities.stream().filter(AuthorityKey::isOfDrill).toList();
    }

    private int shardSigners() {
        int now = fewestSigners(Placement::settled);
        return fewestSigners(_ -> 0) < now ? now : 0;
    }

    /** The smallest majority of any tenants' shard, in the generations from {@code first} on. */
    private int fewestSigners(ToIntFunction<Placement> first) {
        return placements.stream().skip(1).flatMap(each -> each.generations().stream().skip(first.applyAsInt(each)))
                .mapToInt(generation -> Shards.majority(generation.voters().size())).min().orElse(0);
    }

    public void write(WireWriter out) {
        out.number(replicas).number(setsPerNode).list(nodes, NodeEntry::write).list(authorities, AuthorityKey::write)
                .number(authorityFloor).list(placements, Placement::write);
    }

    public static Topology read(WireReader in) {
        int many = Integer.MAX_VALUE;
        return new Topology(in.smallNumber(), in.smallNumber(), in.list(many, NodeEntry::read),
                in.list(many, AuthorityKey::read), in.smallNumber(), in.list(many, Placement::read));
    }
}
