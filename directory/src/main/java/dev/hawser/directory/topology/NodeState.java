package dev.hawser.directory.topology;

import java.util.List;

/** What the directory has decided about a node. It says nothing of whether the node is running. */
public enum NodeState {
    /** The only state in which a node is given shards. */
    ACTIVE,
    /** An operator is emptying it. */
    DRAINING,
    /** Its peers reported it away for too long, and its shards were ordered elsewhere. */
    ABSENT,
    /** For good: no key of it is valid, and its id is never used again. */
    REMOVED;

    static final List<NodeState> ALL = List.of(values());
}
