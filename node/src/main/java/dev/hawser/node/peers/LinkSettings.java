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
    private static final int LEAST_CONNECT_MILLIS = 1000;

    /** Connecting takes a round trip. A third of the silence is the failure timeout, which is longer than one. */
    int connectMillis() {
        return (int) Math.max(LEAST_CONNECT_MILLIS, silenceMillis / 3);
    }

    int ticks(long millis) {
        return (int) Math.max(2, millis / heartbeatMillis);
    }
}
