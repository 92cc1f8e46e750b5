package dev.hawser.admin;

import dev.hawser.directory.topology.Topology;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a node knows of the directory, counting what its bundle has kept. After disks are lost or put back, that may be more
 * than any log holds.
 *
 * @param reach the index that its base or pin names, whichever is later
 * @param authorities how many there have been
 * @param keyFloors of the nodes that have retired a key
 * @param credentials how many there have been
 * @param revoked those of them, counted from the oldest
 * @param directoryGeneration the newest of the directory's members, or 0 if its release does not say
 */
public record BundleMemory(long reach, int authorities, int authorityFloor, Map<Integer, Long> keyFloors,
        int credentials, BitSet revoked, int directoryGeneration) {
    /** In words, something that this node knows to have ended, and that an older copy still honours. */
    public Optional<String> endedSince(Topology copy, BundleMemory ofCopy) {
        if (authorities > copy.authorities().size() || authorityFloor > copy.authorityFloor()) {
            return Optional.of("a change of the authority");
        }
        BitSet since = revoked.get(0, ofCopy.credentials);
        since.andNot(ofCopy.revoked);
        if (!since.isEmpty()) {
            return Optional.of("the revocation of " + Names.count(since.cardinality(), "credential"));
        }
        List<Integer> nodes = keyFloors.entrySet().stream()
                .filter(floor -> copy.hasNode(floor.getKey())
                        && copy.node(floor.getKey()).keyFloor() < floor.getValue())
                .map(Map.Entry::getKey).toList();
        return nodes.isEmpty() ? Optional.empty() : Optional.of("retired keys of " + Names.nodes(nodes));
    }

    public byte[] encode() {
        return new WireWriter().number(reach).number(authorities).number(authorityFloor)
                .list(List.copyOf(keyFloors.entrySet()),
                        (floor, out) -> out.number(floor.getKey()).i64(floor.getValue()))
                .number(credentials).bytes(revoked.toByteArray()).number(directoryGeneration).toBytes();
    }

    static BundleMemory read(WireReader in) {
        return new BundleMemory(in.number(), in.smallNumber(), in.smallNumber(),
                NodeStatus.map(in, WireReader::smallNumber, WireReader::i64), in.smallNumber(),
                BitSet.valueOf(in.bytes()), in.hasMore() ? in.smallNumber() : 0);
    }
}
