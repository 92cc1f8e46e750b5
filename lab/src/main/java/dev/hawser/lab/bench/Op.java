package dev.hawser.lab.bench;

/**
 * One operation of a workload.
 *
 * @param atNanos when it is due, from the start
 * @param stream numbered from 0 across all tenants
 */
record Op(long atNanos, Kind kind, int stream, int bytes) {
    enum Kind {
        APPEND, APPEND_IF, RETRY, READ, READ_FRESH, SCAN
    }
}
