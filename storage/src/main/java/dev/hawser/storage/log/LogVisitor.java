package dev.hawser.storage.log;

import java.io.IOException;

/** Receives a log in order. */
public interface LogVisitor {
    /** The record's bytes are valid only during the call. */
    void record(LogRecord record) throws IOException;

    /**
     * Addresses that were durable and no longer pass their checks. A hole never covers a record that is delivered, so
     * any later loss shows as a new hole or a wider one.
     */
    void hole(long from, long to) throws IOException;

    /** A hole that is known to hold just one record. */
    default void badRecord(long from, long to) throws IOException {
        hole(from, to);
    }
}
