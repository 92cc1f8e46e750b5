package dev.hawser.storage.index;

/** An index file that is missing, cannot be read or fails its check. The log can rebuild it. */
public final class IndexDamagedException extends RuntimeException {
    IndexDamagedException(String file) {
        super("the index file " + file + " is damaged");
    }

    /** The JVM throws that error, at the access or soon after, for a mapped page that is unreadable or cut off. */
    public IndexDamagedException(InternalError mappingFault) {
        super("an index file cannot be read", mappingFault);
    }
}
