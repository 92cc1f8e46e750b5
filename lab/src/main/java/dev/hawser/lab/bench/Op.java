package dev.hawser.lab.bench;

/**
 * One operation of a workload.
 *
 * @param atNanos when it is due, from the start
 * @param stream numbered from 0 across all tenants
 * @param events how many it appends, to that stream and others of its tenant
 */
record Op(long atNanos, Kind kind, int stream, int bytes, int events) {
    enum Kind {
        APPEND, APPEND_IF, RETRY, READ, READ_FRESH, SCAN, BATCH, ATOMIC,
        /** A batch of the mixed load: small JSON events, which are timed apart and not read back. */
        USAGE
    }

    Op(long atNanos, Kind kind, int stream, int bytes) {
        this(atNanos, kind, stream, bytes, 1);
    }
}
