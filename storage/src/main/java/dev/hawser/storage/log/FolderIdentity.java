package dev.hawser.storage.log;

import dev.hawser.protocol.crypto.Hash;
import java.io.IOException;

/**
 * Whose folder it is.
 *
 * @param secret drawn when the folder is made. It marks the start of each group, so that a search through a damaged
 *        log cannot take a tenant's payload for one.
 */
public record FolderIdentity(Hash cluster, int node, long secret) {
    /** Refuses a file that was written by another node. */
    void requireOwner(Hash expectedCluster, int expectedNode, String what) throws IOException {
        if (!cluster.equals(expectedCluster)) {
            throw new IOException(what + " belongs to cluster " + cluster + ", and this node is in cluster "
                    + expectedCluster + "; use this node's own data folder, or an empty one");
        }
        if (node != expectedNode) {
            throw new IOException(what + " belongs to node " + node + ", and this is node " + expectedNode
                    + "; use this node's own data folder, or an empty one");
        }
    }
}
