package dev.hawser.pools;

import java.util.Locale;

/** What a node's callers compete for. Each has a {@link Pool}. */
public enum Resource {
    /** The memory of requests, on the heap and off it, from their arrival until their replies have left. */
    BYTES("memory"),
    /** Bytes that a connection holds for no admitted request: unfinished frames and heads, and unread refusals. */
    BUFFERS("connection buffers"),
    /** The part of {@link #BYTES} that is admitted appends: the burst that a node absorbs. */
    APPENDS("room for appends"),
    /** Reads and feed requests that are not yet answered, most of which only wait. */
    READS("reads"),
    /** Long pages that are being built, or are waiting their turn. */
    BULK_READS("bulk reads"),
    /** Named operations that are running, each on a virtual thread. */
    CALLS("operations"),
    /** Those of them that build a receipt or a part of an export. */
    PROOFS("proofs"),
    /** Feeds that are followed as server-sent events. */
    STREAMS("event streams"),
    /** Connections that have shown a valid key, on both ports together. */
    CONNECTIONS("connections");

    final String noun;

    Resource(String noun) {
        this.noun = noun;
    }

    public String code() {
        return name().toLowerCase(Locale.ROOT);
    }
}
