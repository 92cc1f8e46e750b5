package dev.hawser.engine.liveness;

import java.util.List;
import java.util.Locale;

/**
 * The one verdict on a node: what it is fit for, and why. A node judges itself ({@link SelfCheck}) and says so in its
 * heartbeats; its peers add only what it cannot see. It steers timers and hand-overs, and proves nothing.
 */
public enum NodeHealth {
    UNLINKED(Standing.DOWN, "its links are closed"), //
    SILENT(Standing.DOWN, "its heartbeats have stopped"), //
    DEAF(Standing.DOWN, "it does not hear this node"), //
    LOOP_STUCK(Standing.DOWN, "its engine has stopped turning"), //
    DISK_STUCK(Standing.DOWN, "its disk has stopped or failed"), //
    DISK_FULL(Standing.CANNOT_SERVE, "its disk is full"), //
    CLIENT_PORT(Standing.CANNOT_SERVE, "its client port does not answer"), //
    FAILED_REQUEST(Standing.CANNOT_SERVE, "a request met an unexpected error"), //
    NO_STORE(Standing.CANNOT_SERVE, "it cannot reach the archive's store, which its peers can"), //
    SLOW(Standing.SLOW, "appends take far longer there than at its peers"), //
    BEHIND(Standing.ABLE, "work is queueing"), //
    STARTING(Standing.ABLE, "it has just started, or was cut off"), //
    WELL(Standing.ABLE, "");

    /** By their numbers in a heartbeat. The release before has three kinds of slow, and two of behind. */
    static final List<NodeHealth> BY_NUMBER = List.of(UNLINKED, SILENT, DEAF, LOOP_STUCK, DISK_STUCK, DISK_FULL,
            CLIENT_PORT, FAILED_REQUEST, SLOW, SLOW, SLOW, BEHIND, BEHIND, STARTING, WELL, NO_STORE);

    /** What a node is fit for, worst first. */
    public enum Grade {
        DOWN,
        /** It hands over what it leads, if a member is better placed. */
        FOLLOWS_ONLY,
        /** It is elected when a leader fails, but its own shards do not yet return to it. */
        MAY_LEAD, PREFERRED;

        public String code() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** How bad a verdict is, worst first. It leaves out what comes and goes too fast for members to agree on. */
    public enum Standing {
        DOWN, CANNOT_SERVE, SLOW, ABLE
    }

    private final Standing standing;
    private final String reason;

    NodeHealth(Standing standing, String reason) {
        this.standing = standing;
        this.reason = reason;
    }

    public Grade grade() {
        return switch (standing) {
            case DOWN -> Grade.DOWN;
            case CANNOT_SERVE, SLOW -> Grade.FOLLOWS_ONLY;
            case ABLE -> this == WELL ? Grade.PREFERRED : Grade.MAY_LEAD;
        };
    }

    public Standing standing() {
        return standing;
    }

    public boolean isAtLeast(Grade least) {
        return grade().compareTo(least) >= 0;
    }

    public boolean outranks(NodeHealth other) {
        return standing.compareTo(other.standing) > 0;
    }

    /** Empty if the node is well. */
    public String reason() {
        return reason;
    }

    /** Such as "follows only: its disk is full". */
    public String describe() {
        return grade().code().replace('_', ' ') + (reason.isEmpty() ? "" : ": " + reason);
    }
}
