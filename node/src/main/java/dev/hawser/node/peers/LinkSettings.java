package dev.hawser.node.peers;

import java.util.List;

/**
 * How one node runs its links.
 *
 * @param boot a random number that is new each time the node starts
 * @param silenceMillis how long a link may be silent before it is closed and dialled again
 * @param roomBytes a link takes no more entries while this many bytes wait for its socket
 */
public record LinkSettings(int node, long boot, String listen, List<String> seeds, long heartbeatMillis,
        long silenceMillis, long roomBytes) {
    int ticks(long millis) {
        return (int) Math.max(2, millis / heartbeatMillis);
    }
}
