package dev.hawser.api;

import java.util.List;
import java.util.Locale;

/** Why a request failed. Only {@link #OUTCOME_UNKNOWN} may have written anything. Ordinals are on the wire: add at the end. */
public enum ErrorCode {
    BAD_REQUEST(400), BAD_TOKEN(400), UNAUTHENTICATED(401), FORBIDDEN(403), VERSION_CONFLICT(409), ID_CONFLICT(
            409), TOO_LARGE(413), OVERLOADED(429), UNAVAILABLE(503), BEHIND(503), DISK_FULL(503), OUTCOME_UNKNOWN(504),
    /** This node does not hold or lead the shard. Clients follow the hint, so callers never see this code. */
    MISROUTED(503),
    /** The tenant takes no new events. */
    FROZEN(403),
    /** The token or cursor is past the place at which a restore cut its shard. */
    LOST_IN_RESTORE(410),
    /** An earlier append to the same stream in a batch did not succeed, so this one was not written. */
    SKIPPED(424),
    /** The stream has been erased, its tenant has been deleted, or the events asked for have expired. */
    ERASED(410),
    /** A hold stops the removal. */
    HELD(409);

    static final List<ErrorCode> ALL = List.of(values());

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int httpStatus() {
        return httpStatus;
    }

    /** Whether asking again can help. */
    public boolean isPassing() {
        return httpStatus >= 500 || this == OVERLOADED;
    }

    /** What a client that does not know this code takes it for. Every release knows these three. */
    ErrorCode fallback() {
        return this == OUTCOME_UNKNOWN ? this : isPassing() ? UNAVAILABLE : BAD_REQUEST;
    }

    /** The stable name, such as {@code version_conflict}. */
    public String code() {
        return name().toLowerCase(Locale.ROOT);
    }
}
