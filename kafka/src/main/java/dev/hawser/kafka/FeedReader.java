package dev.hawser.kafka;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a feed as Kafka records. It waits out any outage, and stops at any refusal. */
final class FeedReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeedReader.class);
    /** Connect can pause or stop a task only between its polls. */
    private static final Duration WAIT = Duration.ofMillis(500);
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final FeedScope scope;
    private final EventMapper mapper;
    private final boolean acceptLoss;
    private final boolean exactlyOnce;
    private final HawserClient client;
    private final CopiedHistory history;
    private @Nullable String start;
    /** Whether {@link #start} has yet to be moved back for a loss that is accepted. */
    private boolean mayBeLost;
    /** The follower's last two batches. */
    private @Nullable FeedBatch previous;
    private @Nullable FeedBatch last;
    private long takenAt;
    private @Nullable Follower follower;
    private final Warnings outages = new Warnings(LOG,
            "Cannot read all of Hawser's feed just now, and will keep trying: {}");

    /** @param offset the last that was committed, or null */
    FeedReader(AbstractConfig config, @Nullable Map<String, Object> offset, boolean exactlyOnce) {
        start = offset == null
                ? config.getString(HawserSourceConnector.START_CURSOR)
                : String.valueOf(offset.get(CursorOffset.KEY));
        scope = new FeedScope(config.getString(Settings.TENANT), config.getString(Settings.STREAM))
                .withTypes(config.getList(HawserSourceConnector.TYPES).toArray(String[]::new));
        mapper = new EventMapper(config.getString(HawserSourceConnector.TOPIC));
        acceptLoss = config.getBoolean(HawserSourceConnector.ACCEPT_LOSS);
        mayBeLost = acceptLoss;
        client = Settings.connect(config);
        history = new CopiedHistory(client, scope.tenant(),
                offset != null && offset.get(CursorOffset.HISTORY) instanceof String name ? name : Histories.ORIGINAL,
                acceptLoss);
        this.exactlyOnce = exactlyOnce;
    }

    /** The next records, or none after a short wait. */
    List<SourceRecord> next() throws InterruptedException {
        try {
            if (!exactlyOnce && !history.allows(WAIT)) {
                return List.of();
            }
            if (follower == null) {
                follower = follow();
                mayBeLost = false;
            }
            FeedBatch batch = follower.next(WAIT);
            takenAt = System.nanoTime();
            previous = last;
            last = batch;
            warnOf(follower.trouble());
            batch.gaps().forEach(gap -> LOG.warn("Passing over {}, which Kafka will not get.", gap.describe()));
            return IntStream.range(0, batch.events().size())
                    .mapToObj(i -> mapper.map(batch.events().get(i), new CursorOffset(batch, i, history.name())))
                    .toList();
        } catch (HawserException e) {
            if (e.code() == ErrorCode.LOST_IN_RESTORE && acceptLoss && !mayBeLost) {
                takeBack(0);
                history.forget();
                mayBeLost = true;
            } else if (!e.code().isPassing()) {
                throw new ConnectException(
                        "Hawser refuses the feed with " + e.code().code() + ": " + e.getMessage() + advice(e.code()),
                        e);
            }
            warnOf(e.failure());
            return List.of();
        }
    }

    /** Whether what it has fetched has waited so long, as in a pause, that it may have been erased and purged since. */
    boolean isStale() {
        return follower != null && System.nanoTime() - takenAt > STALE_NANOS;
    }

    /** Fetches again so many of the last records, and all that it had fetched ahead. */
    void takeBack(int records) {
        if (follower != null) {
            follower.close();
            follower = null;
        }
        if (last != null && records == 0) {
            start = last.cursor();
        } else if (last != null && records < last.events().size()) {
            start = last.cursorAfter(last.events().size() - records - 1);
        } else if (previous != null) {
            start = previous.cursor();
        }
        previous = null;
        last = null;
    }

    private Follower follow() {
        Feeds feeds = Feeds.of(client);
        if (!mayBeLost || start == null) {
            return feeds.follow(scope, start);
        }
        String cursor = feeds.acceptLoss(scope, start);
        if (feeds.isBehind(scope, cursor, start)) {
            LOG.warn("Going on from where a restore cut Hawser's log. Kafka may hold events that Hawser has lost.");
        }
        return feeds.follow(scope, cursor);
    }

    private static String advice(ErrorCode code) {
        return switch (code) {
            case BAD_TOKEN -> ". To follow another feed, reset this connector's offsets or create another connector.";
            case LOST_IN_RESTORE -> ". Kafka may hold events that Hawser has lost. To go on, set "
                    + HawserSourceConnector.ACCEPT_LOSS + " to true.";
            default -> "";
        };
    }

    private void warnOf(Reply.@Nullable Failure trouble) {
        if (trouble != null) {
            outages.warn(trouble.message());
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
