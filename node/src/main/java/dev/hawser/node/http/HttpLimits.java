package dev.hawser.node.http;

import java.time.Duration;

/**
 * What one node spends on HTTP callers.
 *
 * @param bufferedBytes for bodies on their way in and replies on their way out, over all connections; and as much
 *     again for events fetched for feeds, and half as much for pages read ahead
 * @param feeds event streams and feed pages being served at once
 * @param idle the time to send a request's head, counted from the last reply
 * @param transfer the time to send a body, or to take a reply
 * @param heartbeat the longest silence on an event stream
 */
record HttpLimits(int connections, long bufferedBytes, int feeds, Duration idle, Duration transfer,
        Duration heartbeat) {
    /** Room for the largest append in base64, with its ids and types. */
    static final int BODY_BYTES = 2 << 20;
    /** For the request line, and again for the headers. Either may carry a cursor over thousands of shards. */
    static final int HEAD_BYTES = 64 << 10;
    static final int HEADERS = 100;

    static HttpLimits forHeap(long heapBytes) {
        return new HttpLimits(Math.clamp(heapBytes >> 17, 512, 16_384), Math.max(heapBytes / 8, 16L << 20),
                Math.clamp(heapBytes >> 22, 32, 1024), Duration.ofSeconds(60), Duration.ofSeconds(30),
                Duration.ofSeconds(15));
    }
}
