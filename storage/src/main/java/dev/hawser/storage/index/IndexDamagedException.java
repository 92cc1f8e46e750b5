package dev.hawser.storage.index;

/** An index file that is missing or fails its check. The log can rebuild it. */
public final class IndexDamagedException extends RuntimeException {
    IndexDamagedException(String file) {
        super("the index file " + file + " is damaged");
    }
}
