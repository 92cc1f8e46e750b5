package dev.hawser.storage.log;

import java.io.IOException;

/** Receives a log in order. */
public interface LogVisitor {
    /** The record's bytes are valid only during the call. */
    void record(LogRecord record) throws IOException;

    /** Addresses that were durable and no longer pass their checks. Sound records among them are still delivered. */
    void hole(long from, long to);
}
