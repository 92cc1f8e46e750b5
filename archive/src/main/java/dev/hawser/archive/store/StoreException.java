package dev.hawser.archive.store;

import org.jspecify.annotations.Nullable;

/** An object store failed, or gave what it should not have. No kind means that the data never existed. */
public final class StoreException extends RuntimeException {
    public enum Kind {
        /** It cannot be reached, or is not mounted. */
        UNAVAILABLE,
        /** It refuses the credentials, or what they are used for. */
        DENIED, FULL,
        /** It says that it has no such object. */
        MISSING,
        /** What it gave fails its check. */
        WRONG
    }

    private final Kind kind;
    private @Nullable String missingName;

    public StoreException(Kind kind, String message) {
        this(kind, message, null);
    }

    public StoreException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public static StoreException missing(String name) {
        StoreException missing = new StoreException(Kind.MISSING, "the archive has no " + name);
        missing.missingName = name;
        return missing;
    }

    public static StoreException wrong(String name, String problem) {
        return new StoreException(Kind.WRONG, "the archive's " + name + " is damaged: " + problem);
    }

    public static StoreException tooShort(String name) {
        return wrong(name, "it ends early");
    }

    /** The object that the store says it lacks, or null for any other failure. */
    public @Nullable String missingName() {
        return missingName;
    }

    /** Whether the store has answered, but not with what it should hold. */
    public boolean isDamage() {
        return kind == Kind.MISSING || kind == Kind.WRONG;
    }

    public Kind kind() {
        return kind;
    }
}
