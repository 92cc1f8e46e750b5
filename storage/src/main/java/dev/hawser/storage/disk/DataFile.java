package dev.hawser.storage.disk;

import java.util.stream.Stream;

/** Every kind of file in a node's data folder, and what rids it of removed events. A purge's tests fail on any other file. */
public enum DataFile {
    /** Segments, and good copies of their damaged records. A wipe writes them again. */
    LOG("log-.+|patch-.+"),
    /** Their rows have the times at which events occurred. A wipe writes them again. */
    INDEX("(index-.+|snapshot)(\\.unfinished)?"),
    /** Heads, which have ids. They go when the replica takes a swept base. */
    HEADS("heads-.+"),
    /** A cache of the archive's tables, heads among them. A wipe deletes it, and so does a purge's last step. */
    SHELF("filters"),
    /** A cache of the archive's volumes. A start deletes it, and so does a purge's last step. */
    SPOOL("spool-.+"),
    /** Events that may be nowhere else. A purge names them, and fails. */
    SET_ASIDE("set-aside"),
    /** These have at most names, positions and keyed hashes. */
    WITHOUT_EVENTS("(anchor|genesis|searched|last-start|lock|(last-|archive-)?reserve)(\\.unfinished)?");

    /** As a pattern. */
    public final String names;

    DataFile(String names) {
        this.names = names;
    }

    public static boolean isListed(String name) {
        return Stream.of(values()).anyMatch(kind -> name.matches(kind.names));
    }
}
