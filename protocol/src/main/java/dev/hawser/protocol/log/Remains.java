package dev.hawser.protocol.log;

/** What is left of a section of an entry, from the most to the least. The entry's hash is the same for all. */
public enum Remains {
    /** Nothing has been removed. */
    EVENTS,
    /** Of expired events: the names, each event's digest, and the index key of its id, by which a late retry is known. */
    ID_KEYS,
    /** Of an erased stream: the names, and each event's digest. */
    DIGESTS,
    /** Of a deleted tenant: a {@link TenantStub} in place of the whole body. */
    HEADER;

    public boolean isLessThan(Remains other) {
        return compareTo(other) > 0;
    }
}
