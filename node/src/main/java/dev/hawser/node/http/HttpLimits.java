package dev.hawser.node.http;

import java.time.Duration;

/**
 * How long a node waits for HTTP callers.
 *
 * @param idle the time to send a request's head, counted from the last reply
 * @param transfer the time to send a body, or to take a reply
 * @param heartbeat the longest silence on an event stream
 */
record HttpLimits(Duration idle, Duration transfer, Duration heartbeat) {
    static final HttpLimits DEFAULTS = new HttpLimits(Duration.ofSeconds(60), Duration.ofSeconds(30),
            Duration.ofSeconds(15));
    /** Room for the largest append in base64, with its ids and types. */
    static final int BODY_BYTES = 2 << 20;
    /** For the request line, and again for the headers. Either may carry a cursor over thousands of shards. */
    static final int HEAD_BYTES = 64 << 10;
    static final int HEADERS = 100;
    /** Events as they were read or parsed, as JSON, and on their way through a socket. */
    static final int COPIES = 3;
}
