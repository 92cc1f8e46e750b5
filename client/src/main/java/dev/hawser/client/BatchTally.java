package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Combines the results of the attempts at one batch. Every attempt carries all the appends, so that each leader keeps
 * their order by itself. For one thread at a time. Applications never need it.
 */
public final class BatchTally {
    private static final Reply.Failure FOLLOWS_UNKNOWN = Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN,
            "the events may be saved, but only after the earlier appends to their stream; send all of those again");

    private final List<StreamAppend> appends;
    private final List<Reply> best = new ArrayList<>();
    /** The appends for which some attempt's outcome was unknown. */
    private final BitSet inDoubt = new BitSet();

    public BatchTally(Request.Batch batch) {
        appends = batch.appends();
    }

    boolean isEmpty() {
        return best.isEmpty();
    }

    boolean hasDuplicate() {
        return best.stream().anyMatch(result -> result instanceof Reply.Appended appended && appended.duplicate());
    }

    /**
     * Takes an attempt's reply, in which a failure of the whole stands for each append. Returns a failure that another
     * attempt may mend, or null. That is never an unknown outcome, which is remembered here for its own append.
     */
    public Reply.@Nullable Failure add(Reply reply) {
        Reply.Failure setback = null;
        boolean open = false;
        for (int i = 0; i < appends.size(); i++) {
            Reply result = reply instanceof Reply.Batch batch ? batch.results().get(i) : reply;
            if (i == best.size()) {
                best.add(result);
            } else if (rank(result, i) >= rank(best.get(i), i)) {
                best.set(i, result);
            }
            if (result instanceof Reply.Failure failure && failure.code().isPassing()) {
                inDoubt.set(i, inDoubt.get(i) || failure.code() == ErrorCode.OUTCOME_UNKNOWN);
                setback = setback == null || urgency(failure) > urgency(setback) ? failure : setback;
            }
            open |= best.get(i) instanceof Reply.Failure failure && failure.code().isPassing();
        }
        if (setback == null || !open) {
            return null;
        }
        return setback.code() == ErrorCode.OUTCOME_UNKNOWN
                ? Reply.Failure.of(ErrorCode.UNAVAILABLE, setback.message())
                : setback;
    }

    /** A result replaces one that says no more. */
    private int rank(Reply result, int place) {
        if (result instanceof Reply.Failure failure) {
            return failure.code() == ErrorCode.SKIPPED ? 0 : isFinal(failure, place) ? 2 : 1;
        }
        return ((Reply.Appended) result).duplicate() ? 3 : 4;
    }

    private boolean isFinal(Reply.Failure failure, int place) {
        return Outcomes.provesNeverWritten(failure, appends.get(place).expectedVersion());
    }

    /** Highest for a failure that names the next node, and lowest for one that is not retried. */
    private static int urgency(Reply.Failure failure) {
        return switch (failure.code()) {
            case MISROUTED -> 2;
            case OVERLOADED, DISK_FULL -> failure.isBurst() ? 1 : 0;
            default -> 1;
        };
    }

    /**
     * The results for the caller. On each stream, successes come first, and what follows the first other result is
     * skipped or unknown.
     *
     * @param unanswered whether an attempt may have run whose results are not known
     * @param strict whether a duplicate that an attempt of this call may have written is an unknown outcome
     */
    public Reply.Batch conclude(boolean unanswered, boolean strict) {
        List<Reply> results = new ArrayList<>(best.size());
        // For each stream with an append that has not succeeded: whether no attempt can ever get past it. A version
        // conflict is no such bar: once the caller has stored those events anew, a late attempt finds a duplicate.
        Map<String, Boolean> stopped = new HashMap<>();
        for (int i = 0; i < best.size(); i++) {
            String stream = appends.get(i).stream();
            Boolean barred = stopped.get(stream);
            boolean doubt = unanswered || inDoubt.get(i);
            Reply result = barred == null ? first(i, doubt, strict) : later(i, doubt && !barred);
            if (result instanceof Reply.Failure failure) {
                stopped.merge(stream, failure.code() == ErrorCode.ID_CONFLICT, Boolean::logicalOr);
            }
            results.add(result);
        }
        return new Reply.Batch(results);
    }

    private Reply first(int place, boolean doubt, boolean strict) {
        Reply result = best.get(place);
        if (result instanceof Reply.Failure failure) {
            return doubt && !isFinal(failure, place) ? Outcomes.unknown(failure) : Outcomes.forCaller(failure);
        }
        return strict && doubt && ((Reply.Appended) result).duplicate() ? Outcomes.SAVED_BY_EITHER : result;
    }

    private Reply later(int place, boolean doubt) {
        if (best.get(place) instanceof Reply.Appended) {
            return Outcomes.SAVED_BY_EITHER;
        }
        return doubt ? FOLLOWS_UNKNOWN : Reply.Failure.SKIPPED;
    }
}
