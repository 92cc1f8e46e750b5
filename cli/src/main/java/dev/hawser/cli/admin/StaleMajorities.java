package dev.hawser.cli.admin;

import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the groups of nodes that could go on as if an order had not been given. Past generations count, because a client
 * or a node that is cut off may know no newer one.
 */
final class StaleMajorities {
    private final Set<List<Integer>> generations;
    private final Set<Integer> removed;
    private final Set<Integer> retired;
    private final Set<Integer> cutOff;

    private StaleMajorities(Set<List<Integer>> generations, Set<Integer> removed, Set<Integer> retired,
            Set<Integer> cutOff) {
        this.generations = generations;
        this.removed = removed;
        this.retired = retired;
        this.cutOff = cutOff;
    }

    /** Nodes that have not heard of a credential's revocation keep each other serving if they are a majority. */
    static StaleMajorities honouringCredential(Topology topology) {
        return new StaleMajorities(topology.placements().stream().flatMap(StaleMajorities::voters)
                .collect(Collectors.toSet()), Set.of(), Set.of(), Set.of());
    }

    /**
     * A client believes a key that a majority of the node's shard, or of the directory, confirms. Those that have not
     * heard of its retirement do so honestly, and retired keys may lie.
     *
     * @param retired the nodes whose keys the order retires
     * @param cutOff those of them that are left with none
     */
    static StaleMajorities confirmingKeys(Topology topology, Set<Integer> retired, Set<Integer> cutOff) {
        Stream<List<Integer>> holding = topology.placements().stream().flatMap(StaleMajorities::voters)
                .filter(voters -> !Collections.disjoint(voters, retired));
        return new StaleMajorities(
                Stream.concat(holding, voters(topology.placement(Shards.DIRECTORY))).collect(Collectors.toSet()),
                topology.nodes().stream().filter(NodeEntry::removed).map(NodeEntry::id).collect(Collectors.toSet()),
                retired, cutOff);
    }

    /** Those of the unheard nodes that are in such a group. */
    Set<Integer> among(Set<Integer> unheard) {
        return generations.stream().filter(voters -> couldGoOn(voters, unheard)).flatMap(List::stream)
                .filter(unheard::contains).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Where the keys that may lie are a majority by themselves, no node's hearing changes that, so fewer are counted. */
    private boolean couldGoOn(List<Integer> voters, Set<Integer> unheard) {
        for (Set<Integer> others : List.of(retired, cutOff)) {
            Predicate<Integer> mayLie = node -> removed.contains(node) || others.contains(node);
            if (!isMajority(voters, mayLie)) {
                return isMajority(voters, mayLie.or(unheard::contains));
            }
        }
        return false;
    }

    private static boolean isMajority(List<Integer> voters, Predicate<Integer> counts) {
        return voters.stream().filter(counts).count() >= Shards.majority(voters.size());
    }

    private static Stream<List<Integer>> voters(Placement placement) {
        return placement.generations().stream().map(generation -> generation.voters().stream().sorted().toList());
    }
}
