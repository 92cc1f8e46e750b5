package dev.hawser.engine.directory;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Notices;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Keeps an order that needs {@link Notices a notice} from being appended again before its first copy has committed. On the loop. */
final class UncommittedOrders {
    static final Reply.Failure UNDER_WAY = Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN,
            "that order is already on its way");

    private final Set<Id128> unanswered = new HashSet<>();
    /** Where the log ended when the outcome was given up on. */
    private final Map<Id128, LogPosition> unknown = new HashMap<>();

    /** Returns whether it may be appended, in which case {@link #answered} must follow. */
    boolean begin(Id128 order, Replica replica, long committed) {
        // A leader of a later term appends nothing until all that it inherited has committed.
        unknown.values().removeIf(end -> end.index() <= committed || end.term() != replica.term());
        return !unknown.containsKey(order) && unanswered.add(order);
    }

    void answered(Id128 order, Replica replica, Reply reply) {
        unanswered.remove(order);
        if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
            unknown.put(order, replica.log().last());
        }
    }
}
