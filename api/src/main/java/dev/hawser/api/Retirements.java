package dev.hawser.api;

import java.util.List;
import java.util.Map;

/**
 * Which keys a cluster had retired at one version of its directory, and the facts that retired keys could otherwise
 * rewrite: who the authorities are, and who has held the directory.
 *
 * @param version the directory's version, or 0 if nothing is known
 * @param authorityFloor the lowest authority that is not retired
 * @param keyFloors by node, the lowest {@link KeyRank} that is not retired, where the authority's floor does not say it
 * @param authorityKeys by epoch, the public key in hex of each authority in force, and of a drill's own
 * @param directoryMembers by generation, the members ordered for the directory
 * @param directoryGeneration the one that had taken the directory over; earlier ones keep their keys, but sign no news
 * @param routesVersion that of routes which the directory had signed; older ones may seat nodes that have left a shard
 * @param shardSigners how many every shard needs now, if some once needed fewer, whose keys may be in force; or 0
 */
public record Retirements(long version, int authorityFloor, Map<Integer, Long> keyFloors,
        Map<Integer, String> authorityKeys, Map<Integer, List<Integer>> directoryMembers, int directoryGeneration,
        long routesVersion, int shardSigners) {
    public static final Retirements NONE = new Retirements(0, 0, Map.of(), Map.of(), Map.of(), 0);

    public Retirements {
        keyFloors = Map.copyOf(keyFloors);
        authorityKeys = Map.copyOf(authorityKeys);
        directoryMembers = Map.copyOf(directoryMembers);
    }

    /** With no routes pinned, and no shard that has grown. */
    public Retirements(long version, int authorityFloor, Map<Integer, Long> keyFloors,
            Map<Integer, String> authorityKeys, Map<Integer, List<Integer>> directoryMembers, int directoryGeneration) {
        this(version, authorityFloor, keyFloors, authorityKeys, directoryMembers, directoryGeneration, 0, 0);
    }

    public Retirements withRoutesVersion(long signed) {
        return new Retirements(version, authorityFloor, keyFloors, authorityKeys, directoryMembers, directoryGeneration,
                signed, shardSigners);
    }

    /** The lowest rank of this node's keys that is not retired; {@link KeyRank#NONE_VALID} for a removed node. */
    public long keyFloor(int node) {
        return Math.max(keyFloors.getOrDefault(node, 0L), KeyRank.of(authorityFloor, 0));
    }

    /** In ascending order. */
    public List<Integer> removedNodes() {
        return keyFloors.keySet().stream().filter(node -> keyFloor(node) == KeyRank.NONE_VALID).sorted().toList();
    }

    /** The nodes, other than removed ones, that have retired keys beyond those of retired authorities. */
    public List<Integer> rekeyedNodes() {
        return keyFloors.keySet().stream().filter(node -> keyFloor(node) != KeyRank.NONE_VALID).sorted().toList();
    }
}
