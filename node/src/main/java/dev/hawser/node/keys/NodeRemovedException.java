package dev.hawser.node.keys;

import java.io.IOException;

/** Why a node stops for good, and does not start again. */
public final class NodeRemovedException extends IOException {
    private static final long serialVersionUID = 1;

    public NodeRemovedException(int node) {
        super("node " + node + " has been removed from its cluster, and cannot run again. Its data folder may be"
                + " deleted; `hawser node add` makes a new node");
    }
}
