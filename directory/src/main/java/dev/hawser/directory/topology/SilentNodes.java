package dev.hawser.directory.topology;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes that a recovery must hear from while the directory may lack orders. Lost drains can have left a shard on any one of them,
 * and a copy of the roster need not know of those. See {@code journal/bugs/lost-move-is-served-twice.md}.
 */
public final class SilentNodes {
    private SilentNodes() {}

    /** Also those that only the roster has. The operator has declared the {@code gone} nodes destroyed. */
    public static List<Integer> of(Topology topology, Roster roster, Collection<Integer> answering,
            Collection<Integer> gone) {
        return Stream.concat(topology.members().stream().map(NodeEntry::id),
                roster.nodes().stream().filter(node -> !topology.hasNode(node)))
                .filter(node -> !answering.contains(node) && !gone.contains(node)).sorted().toList();
    }
}
