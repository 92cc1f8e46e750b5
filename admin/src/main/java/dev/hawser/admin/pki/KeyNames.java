package dev.hawser.admin.pki;

import dev.hawser.api.KeyRank;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Host names that say whose key a certificate is for, so that a root can exclude it. Host names are the one kind
 * of name constraint that all common clients apply.
 *
 * <p>Some clients read no root over 64 KiB, so one excluded name must stand for many keys. A certificate has a name for
 * each range of ranks that its key is in, and under each range the nodes form a tree:
 * {@code NODE.SIXTEEN-NODES.256-NODES.RANGE.hawser.invalid}. Issued certificates fix this scheme.
 */
final class KeyNames {
    private static final int EVERY_RANK = 62;
    /** The sizes of the ranges and of the groups of nodes, as powers of two, largest first. */
    private static final List<Integer> RANGE_BITS = List.of(EVERY_RANK, 24, 16, 8, 4, 0);
    private static final List<Integer> GROUP_BITS = List.of(8, 4, 0);

    private record Range(int bits, long index) {
        static Range around(long rank, int bits) {
            return new Range(bits, rank >> bits);
        }

        long end() {
            return Math.min((index + 1) << bits, KeyRank.NONE_VALID);
        }

        /** The name of the node's group at this depth of the tree. */
        String name(int node, int depth) {
            return GROUP_BITS.subList(0, depth + 1).reversed().stream().map(group -> ((node - 1) >> group) + ".")
                    .collect(Collectors.joining()) + bits + "-" + Long.toHexString(index) + "." + Identity.HTTPS_DOMAIN;
        }
    }

    private KeyNames() {}

    static List<String> of(int node, long rank) {
        return RANGE_BITS.stream().map(bits -> Range.around(rank, bits).name(node, GROUP_BITS.size() - 1)).toList();
    }

    /** Names that cover every key from the rank {@code from} up to its node's floor, and no later key or node. */
    static List<String> below(List<Long> floorsByNode, long from) {
        Set<String> names = new LinkedHashSet<>();
        for (int node = 1; node <= floorsByNode.size(); node++) {
            for (Range range : ranges(from, floorsByNode.get(node - 1))) {
                names.add(range.name(node, shallowest(node,
                        other -> other <= floorsByNode.size() && floorsByNode.get(other - 1) >= range.end())));
            }
        }
        return List.copyOf(names);
    }

    private static List<Range> ranges(long from, long floor) {
        if (floor == KeyRank.NONE_VALID) {
            return List.of(new Range(EVERY_RANK, 0));
        }
        List<Range> ranges = new ArrayList<>();
        for (long next = from; next < floor; next = ranges.getLast().end()) {
            long rank = next;
            ranges.add(RANGE_BITS.stream().map(bits -> Range.around(rank, bits)).filter(range -> range.end() <= floor)
                    .findFirst().orElseThrow());
        }
        // No key has epoch 0.
        ranges.removeIf(range -> range.bits() == 0 && KeyRank.epoch(range.index()) == 0);
        return ranges;
    }

    /** The depth of the largest group around a retired node in which all are retired. */
    private static int shallowest(int node, IntPredicate retired) {
        return IntStream.range(0, GROUP_BITS.size()).filter(depth -> {
            int size = 1 << GROUP_BITS.get(depth);
            int first = (node - 1) / size * size + 1;
            return IntStream.range(first, first + size).allMatch(retired);
        }).findFirst().orElseThrow();
    }
}
