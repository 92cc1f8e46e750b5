package dev.hawser.directory.placement;

import static dev.hawser.directory.records.CommandRefusedException.require;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** The changes of one record to nodes, keys and placement, made on a copy. */
public final class TopologyEdit {
    private final Topology base;
    private final long index;
    private final boolean thirdLevel;
    private final List<NodeEntry> nodes;
    private final List<AuthorityKey> authorities;
    private final List<Placement> placements;
    private boolean judged;
    private boolean beginsEra;

    /** Under the newest rules. */
    public TopologyEdit(Topology base, long index) {
        this(base, index, true);
    }

    /** A record has for ever the effect that it had at its level. */
    public TopologyEdit(Topology base, long index, boolean thirdLevel) {
        this.thirdLevel = thirdLevel;
        this.base = base;
        this.index = index;
        nodes = new ArrayList<>(base.nodes());
        authorities = new ArrayList<>(base.authorities());
        placements = new ArrayList<>(base.placements());
    }

    /** An authority retires as soon as no node's floor leaves room for a key that it enrolled. */
    public Topology result() {
        int floor = authorities.size() - 1;
        for (NodeEntry node : nodes) {
            floor = node.removed() ? floor : Math.min(floor, KeyRank.authority(node.keyFloor()));
        }
        return new Topology(base.replicas(), base.setsPerNode(), List.copyOf(nodes), List.copyOf(authorities),
                Math.max(floor, base.authorityFloor()), List.copyOf(placements));
    }

    /** See {@link Change.Premise}. */
    public void presume(Hash asOrdered) {
        require(asOrdered.equals(base.asOrdered()),
                () -> "another order changed the nodes, keys or shards meanwhile; run the command again");
        judged = true;
    }

    /** At the end of an order. */
    public void requireNoSeatLost() {
        base.shards().filter(_ -> judged).forEach(shard -> require(
                placements.get(Shards.ordinal(shard)).target().size() >= base.placement(shard).target().stream()
                        .filter(node -> nodes.get(node - 1).state() == NodeState.ACTIVE).count(),
                () -> "shard " + shard + " would lose a member and get no other"));
    }

    /** After a restore, a lost node may have had this id, so the new one's keys begin at the era's floor. */
    public void add(NodeSpec spec, int authority, long keyFloor) {
        require(spec.id() == nodes.size() + 1, () -> "the next node's id is " + (nodes.size() + 1) + ", not "
                + spec.id() + "; ids are never used twice");
        requireOwnAddresses(spec);
        nodes.add(NodeEntry.joining(spec, authority, index).withFloor(keyFloor));
    }

    public void readdress(List<NodeSpec> moved) {
        for (NodeSpec spec : moved) {
            NodeEntry node = member(spec.id());
            nodes.set(node.id() - 1, node.withAddressesOf(spec));
        }
        moved.forEach(this::requireOwnAddresses);
    }

    private void requireOwnAddresses(NodeSpec spec) {
        for (NodeEntry node : nodes) {
            NodeSpec other = node.spec();
            require(node.removed() || node.id() == spec.id()
                    || Collections.disjoint(List.of(spec.peer(), spec.client()),
                            List.of(other.peer(), other.client())),
                    () -> "node " + node.id() + " already has that address");
        }
    }

    /** No shard is handed over, since nobody is left to do so: the era's voters hold each at once. */
    public void begin(Era era, int authority) {
        require(era.cuts().size() == placements.size() && KeyRank.authority(era.keyFloor()) == authority,
                () -> "an era has a cut for each shard, and keys of the authority that signs it");
        nodes.replaceAll(node -> node.removed() ? node : node.withState(NodeState.REMOVED, index));
        beginsEra = true;
        era.nodes().forEach(node -> add(node, authority, era.keyFloor()));
        base.shards().forEach(shard -> {
            int last = placements.get(Shards.ordinal(shard)).ordered();
            place(new Change.Place(shard, last, era.cut(shard).voters()));
            settle(shard, last + 1);
        });
    }

    /**
     * Only the operator can see which members are up and recovered. That check holds unless another removal has
     * overtaken it, and no check lets a shard be left with a majority removed. A shard that is moving may be in any of its
     * open generations.
     */
    public void remove(Change.RemoveNode change) {
        int id = member(change.node()).id();
        if (change.checkedAt() != Change.RemoveNode.FORCED) {
            for (NodeEntry other : nodes) {
                require(!other.removed() || other.since() <= change.checkedAt(),
                        () -> "node " + other.id() + " was removed meanwhile; run the command again");
            }
            require(placements.stream().map(Placement::current).allMatch(voters -> canSpare(voters, id)),
                    () -> "without node " + id + ", a shard would have too few members left for a majority");
            require(!thirdLevel || base.placements().stream()
                    .flatMap(each -> each.generations().stream().skip(each.settled()))
                    .allMatch(generation -> canSpare(generation.voters(), id)),
                    () -> "a shard is moving to members that need node " + id + " for a majority; drain it first");
        }
        vacate(id, NodeState.REMOVED);
    }

    private boolean canSpare(List<Integer> voters, int id) {
        return !voters.contains(id) || voters.stream().filter(voter -> voter != id && !nodes.get(voter - 1).removed())
                .count() >= Shards.majority(voters.size());
    }

    /** Takes a node out of service and orders its shards elsewhere. */
    public void vacate(int id, NodeState state) {
        vacate(id, state, Set.of());
    }

    /** The same, to nodes that are not {@code down} where there are any. */
    public void vacate(int id, NodeState state, Set<Integer> down) {
        setState(id, state);
        Topology vacated = result();
        require(!vacated.active().isEmpty(), () -> "node " + id + " is the last active node");
        Replacement.plan(new Layout(vacated, _ -> 1, down, thirdLevel), id,
                shard -> state != NodeState.ABSENT || (thirdLevel && base.departureAwaits(shard, id)))
                .forEach(this::order);
    }

    public void restore(int id) {
        setState(id, NodeState.ACTIVE);
    }

    void setState(int id, NodeState state) {
        nodes.set(id - 1, member(id).withState(state, index));
    }

    public void issue(IssuedKey key, Hash cluster) {
        KeyCertificate keyCertificate = key.keyCertificate();
        NodeEntry node = member(keyCertificate.node());
        int authority = KeyRank.authority(keyCertificate.rank());
        require(authority < authorities.size()
                && authorities.get(authority).key().signed(keyCertificate.digest(cluster), keyCertificate.signature()),
                () -> "the key for node " + node.id() + " is not enrolled by an authority of this cluster");
        require(keyCertificate.rank() > node.newestRank(), () -> "node " + node.id() + " already has a key as new");
        nodes.set(node.id() - 1, node.withIssued(key));
    }

    public void raiseFloor(int id, long floor) {
        NodeEntry node = member(id);
        require(floor >>> 24 < authorities.size(), () -> "that key rank is under no known authority");
        nodes.set(id - 1, node.withFloor(floor));
    }

    public void publish(AuthorityKey authority, Hash cluster) {
        require(authority.epoch() == authorities.size(), () -> "the next authority is " + authorities.size());
        KeyCertificate succession = authority.succession();
        require((beginsEra && authority.isOfDrill()) || (succession != null
                && authorities.getLast().key().signed(succession.digest(cluster), succession.signature())),
                () -> "only the newest authority can name the next");
        authorities.add(authority);
    }

    public void retireAuthorities(int floor, int signedBy) {
        require(floor <= signedBy, () -> "an authority cannot retire itself or a later one");
        nodes.replaceAll(node -> node.withFloor(KeyRank.of(floor, 0)));
    }

    public void place(Change.Place change) {
        Placement placement = requireNext(change);
        for (int voter : change.voters()) {
            require(member(voter).state() == NodeState.ACTIVE || placement.target().contains(voter),
                    () -> "node " + voter + " is not active, and cannot be given shards");
        }
        order(change);
    }

    /** The directory is left out, since clients trace its members through their handovers. */
    public void recall(Change.Recall change) {
        int shard = change.shard();
        require(shard != Shards.DIRECTORY, () -> "the directory cannot be recalled");
        Change.Place back = new Change.Place(shard, change.replaces(), change.holders());
        Placement placement = requireNext(back);
        change.holders().forEach(this::member);
        order(back);
        settle(shard, change.replaces() + 1);
        order(new Change.Place(shard, change.replaces() + 1, placement.target()));
    }

    private Placement requireNext(Change.Place change) {
        int shard = change.shard();
        require(base.hasShard(shard), () -> "there is no shard " + shard);
        Placement placement = placements.get(Shards.ordinal(shard));
        require(placement.ordered() == change.replaces(),
                () -> "shard " + shard + " was given other members meanwhile; run the command again");
        List<Integer> voters = change.voters();
        require(!voters.isEmpty() && Set.copyOf(voters).size() == voters.size(),
                () -> "shard " + shard + " needs one or more different members");
        return placement;
    }

    public void settle(int shard, int generation) {
        placements.set(Shards.ordinal(shard),
                new Placement(placements.get(Shards.ordinal(shard)).generations(), generation));
    }

    private void order(Change.Place change) {
        int at = Shards.ordinal(change.shard());
        placements.set(at, placements.get(at).withGeneration(change.voters(), index));
    }

    private NodeEntry member(int id) {
        require(id >= 1 && id <= nodes.size(), () -> "there is no node " + id);
        NodeEntry node = nodes.get(id - 1);
        require(!node.removed(), () -> "node " + id + " has been removed");
        return node;
    }
}
