package dev.hawser.cli.events;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserException;
import dev.hawser.client.VersionConflictException;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.Positions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The position that one {@code read} moves on, for as long as no other reader has. Saves go on beside the reading, so
 * that an outage of the position's shard holds up no other.
 */
final class PositionSaver implements Bookmark {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private record Save(String cursor, CompletableFuture<Positions.Saved> result) {}

    private final Positions positions;
    private final String name;
    private final @Nullable String start;
    private long version;
    /** The newest cursor that no save has taken up. */
    private @Nullable String unsaved;
    /** It is repeated until it succeeds, since only then is the position's version known. */
    private @Nullable Save underWay;
    private long begunAt = System.nanoTime();
    private Reply.@Nullable Failure trouble;
    private boolean finished;

    PositionSaver(Positions positions, String name) {
        this.positions = positions;
        this.name = name;
        Positions.Saved saved = positions.load(name);
        start = saved.cursor();
        version = saved.version();
    }

    @Nullable
    String cursor() {
        return start;
    }

    @Override
    public void delivered(FeedBatch batch, int event) {
        delivered(batch.cursorAfter(event));
    }

    @Override
    public synchronized void delivered(String cursor) {
        unsaved = cursor;
    }

    @Override
    public synchronized Reply.@Nullable Failure trouble() {
        return trouble;
    }

    @Override
    public synchronized void proceed() {
        if (underWay != null && underWay.result.isDone()) {
            settle(underWay);
        }
        if (!finished && (underWay == null || trouble != null) && System.nanoTime() - begunAt > INTERVAL.toNanos()) {
            begin();
        }
    }

    @Override
    public synchronized void finish() {
        if (finished) {
            return;
        }
        finished = true;
        if (underWay != null) {
            settle(underWay);
        }
        for (Save save = begin(); save != null; save = begin()) {
            settle(save);
            if (trouble != null) {
                throw CliException.of(trouble.code(), "the position may be behind what was printed, so the next read"
                        + " may print some events again: " + trouble.message());
            }
        }
    }

    private @Nullable Save begin() {
        if (underWay != null && !underWay.result.isCompletedExceptionally()) {
            return underWay;
        }
        String cursor = underWay == null ? unsaved : underWay.cursor;
        if (cursor != null) {
            unsaved = cursor.equals(unsaved) ? null : unsaved;
            underWay = new Save(cursor, positions.saveAsync(name, cursor, version));
            begunAt = System.nanoTime();
        }
        return underWay;
    }

    private void settle(Save save) {
        try {
            version = save.result.join().version();
            underWay = null;
            trouble = null;
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof HawserException refusal)) {
                throw e;
            }
            if (!refusal.code().isPassing()) {
                finished = true;
                throw explain(refusal);
            }
            trouble = refusal.failure();
        }
    }

    private RuntimeException explain(HawserException refusal) {
        if (refusal instanceof VersionConflictException conflict && conflict.currentVersion() < version) {
            return HawserException.of(Reply.Failure.of(ErrorCode.LOST_IN_RESTORE,
                    "a restore or a recovery lost the position's last saves"));
        } else if (refusal instanceof VersionConflictException conflict) {
            return HawserException.of(new Reply.Failure(ErrorCode.VERSION_CONFLICT,
                    "another reader has saved this position since this one began, so this one stops and leaves it there",
                    0, conflict.currentVersion()));
        }
        return refusal.code() != ErrorCode.FORBIDDEN
                ? refusal
                : CliException.of(ErrorCode.FORBIDDEN, "the position was not saved, because this credential may"
                        + " only read; use one that may write, or keep the --cursor yourself");
    }
}
