package dev.hawser.directory.topology;

import dev.hawser.api.KeyRank;
import dev.hawser.protocol.Shards;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The one rule for when an order has spread far enough: no majority is left that could go on as if it had not been
 * given. Past generations count, because a client or a node that is cut off may know no newer one.
 */
public final class StaleMajorities {
    /** A node that has not heard from a majority of a shard for this long serves none of it. */
    public static final long CUT_OFF_MILLIS = 30_000;

    /** A generation of members, the nodes that a majority of it could mislead, and those of them that cannot be asked. */
    private record Group(List<Integer> voters, Set<Integer> believers, Set<Integer> unasked) {
        Group(List<Integer> voters, Set<Integer> believers) {
            this(voters, believers, Set.of());
        }
    }

    private final Set<Group> groups;
    private final Set<Integer> liars;

    private StaleMajorities(Set<Group> groups, Set<Integer> liars) {
        this.groups = groups;
        this.liars = liars;
    }

    /**
     * Nodes that have not heard of a credential's revocation keep each other serving if they are a majority. A removed one may be
     * among them, until a majority of that generation has handed over.
     */
    public static StaleMajorities honouringCredential(Topology topology) {
        Set<Group> groups = new HashSet<>();
        for (Placement placement : topology.placements()) {
            generations(placement).limit(placement.settled())
                    .forEach(voters -> groups.add(new Group(voters, Set.copyOf(voters))));
            generations(placement).skip(placement.settled()).forEach(voters -> groups.add(new Group(voters,
                    Set.copyOf(voters), ids(voters.stream().map(topology::node).filter(NodeEntry::removed)))));
        }
        return new StaleMajorities(groups, Set.of());
    }

    /**
     * Retired keys may sign anything, and nodes that have not heard of the retirement go along with them. Every key
     * that was ever retired counts, since nobody knows how many retirements a silent node has missed.
     *
     * @param retired the nodes whose keys the order retires
     */
    public static StaleMajorities believingKeys(Topology topology, Set<Integer> retired) {
        Set<Integer> everyone = ids(topology.nodes().stream());
        Set<Group> groups = new HashSet<>();
        topology.shards().forEach(shard -> {
            List<List<Integer>> generations = generations(topology.placement(shard)).toList();
            for (List<Integer> voters : generations) {
                if (!Collections.disjoint(voters, retired)) {
                    // A replica takes a checkpoint from any generation of its shard, and every node the directory's.
                    groups.add(new Group(voters, shard == Shards.DIRECTORY
                            ? everyone
                            : generations.stream().flatMap(List::stream).collect(Collectors.toSet())));
                } else if (shard == Shards.DIRECTORY) {
                    // The directory's members confirm any node's key to a client.
                    groups.add(new Group(voters, Set.copyOf(voters)));
                }
            }
        });
        // A retired authority raises every floor, as it could enrol a key for any node.
        return new StaleMajorities(groups,
                ids(topology.nodes().stream().filter(node -> node.keyFloor() > KeyRank.of(0, 1))));
    }

    /** The nodes that can hear of an order. One whose every key went with its authority cannot until it is enrolled. */
    public static Set<Integer> audience(Topology topology) {
        return ids(topology.members().stream().filter(node -> KeyRank.epoch(node.newestRank()) > 0));
    }

    /** The same, if these nodes lie with keys in force as well. */
    public StaleMajorities withLiars(Collection<Integer> more) {
        return new StaleMajorities(groups, Stream.concat(liars.stream(), more.stream()).collect(Collectors.toSet()));
    }

    /** Those of the unheard nodes that could still be misled. The order has spread far enough when there are none. */
    public Set<Integer> among(Set<Integer> unheard) {
        Predicate<Integer> goesOn = node -> liars.contains(node) || unheard.contains(node);
        return groups.stream()
                .filter(group -> group.voters.stream().filter(goesOn.or(group.unasked::contains)).count() >= Shards
                        .majority(group.voters.size()))
                .flatMap(group -> Stream.concat(group.believers.stream().filter(unheard::contains),
                        group.unasked.stream()))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static Set<Integer> ids(Stream<NodeEntry> nodes) {
        return nodes.map(NodeEntry::id).collect(Collectors.toCollection(TreeSet::new));
    }

    private static Stream<List<Integer>> generations(Placement placement) {
        return placement.generations().stream().map(generation -> generation.voters().stream().sorted().toList());
    }
}
