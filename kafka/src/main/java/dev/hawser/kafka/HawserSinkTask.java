package dev.hawser.kafka;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.HistoryGuard;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the records that Connect delivers, and lets it commit only the offsets of those that Hawser holds.
 *
 * <p>It never hands a delivery back with a {@code RetriableException}. Connect keeps such a delivery through a rebalance if a
 * transformation has renamed its topic, and offers it again ahead of the partition's earlier records. So the task takes every delivery,
 * and pauses its partitions while it is behind.
 */
public final class HawserSinkTask extends SinkTask {
    private static final Logger LOG = LoggerFactory.getLogger(HawserSinkTask.class);
    /** Connect can stop the task, or keep its consumer in the group, only between deliveries. */
    private static final Duration TURN = Duration.ofSeconds(1);
    private static final long RETRY_MILLIS = 500;
    private static final long IDLE_MILLIS = 2000;

    private final Batcher batcher = new Batcher();
    private final Warnings delays = new Warnings(LOG, "Hawser takes no writes just now, or takes them slowly: {}");
    private @Nullable HawserClient client;
    private @Nullable RecordMapper mapper;
    private @Nullable Clearance clearance;
    private @Nullable TopicClaims claims;
    private @Nullable Partitions partitions;
    private @Nullable BadRecords badRecords;
    /** At work on the first {@link #writing} of the records that are held. */
    private @Nullable BatchWriter writer;
    private int writing;
    private boolean paused;

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public void start(Map<String, String> settings) {
        AbstractConfig config = new AbstractConfig(HawserSinkConnector.definition(), settings, false);
        UnsafeSettings.refuse(UnsafeSettings.ofSink(settings));
        mapper = new RecordMapper(config, settings);
        client = Settings.connect(config);
        String tenant = config.getString(Settings.TENANT);
        String history = config.getString(HawserSinkConnector.HISTORY);
        claims = new TopicClaims(client, history);
        WriteMarks marks = new WriteMarks(String.join("\n", client.cluster(), history, tenant));
        partitions = new Partitions(WorkerConsumer.of(context), claims, marks);
        badRecords = new BadRecords(context, partitions, settings);
        clearance = new Clearance(client, tenant, mapper.recordsChooseTenant(), history, marks);
        context.timeout(RETRY_MILLIS);
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        take(records);
        try {
            work();
            // While records are held, Connect's next poll ends at once if no more are waiting.
            context.timeout(batcher.isEmpty() ? IDLE_MILLIS : 1);
        } catch (HawserException e) {
            if (e.code() == ErrorCode.LOST_IN_RESTORE) {
                Objects.requireNonNull(clearance).withdraw();
                writer = null;
            } else if (e.code() == ErrorCode.OUTCOME_UNKNOWN) {
                writer = null;
            } else if (!e.code().isPassing()) {
                throw e;
            }
            delays.warn(e.failure().message());
            context.timeout(RETRY_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConnectException("Interrupted while writing to Hawser", e);
        }
        if (paused || batcher.isDue()) {
            pauseWhileBehind();
        }
    }

    private void take(Collection<SinkRecord> records) {
        Map<TopicPartition, Long> rewinds = partitions().rewinds();
        context.offset(rewinds);
        batcher.add(partitions().label(records, rewinds.keySet()), System.nanoTime());
        batcher.rewind(rewinds.keySet());
    }

    private Partitions partitions() {
        return Objects.requireNonNull(partitions);
    }

    /** Null while the task may not write. */
    private @Nullable HistoryGuard clear() throws InterruptedException {
        List<TopicClaims.Claim> ofTopics = partitions().claims(Objects.requireNonNull(mapper));
        try {
            HistoryGuard guard = Objects.requireNonNull(clearance).await(TURN);
            if (guard != null) {
                Objects.requireNonNull(claims).askAhead(ofTopics);
            }
            return guard;
        } catch (Clearance.UnacceptedException failure) {
            // The operator's next step erases the notes, and with them the verdicts.
            if (!partitions().isEmpty() && Objects.requireNonNull(claims).restore(ofTopics, TURN)) {
                throw failure;
            }
            return null;
        }
    }

    private void work() throws InterruptedException {
        HistoryGuard guard = clear();
        if (guard == null || !batcher.isDue()) {
            return;
        }
        BadRecords bad = Objects.requireNonNull(badRecords);
        if (writer == null) {
            List<Delivered> batch = batcher.records();
            writing = batch.size();
            writer = new BatchWriter(batch.stream().filter(record -> !partitions().isSettled(record)).toList(),
                    partitions()::isCondemned, Objects.requireNonNull(mapper), Objects.requireNonNull(claims), guard,
                    bad.areTolerated());
        }
        if (writer.advance(TURN) && bad.report(writer.bad())) {
            batcher.release(writing);
            writer = null;
        } else {
            Reply.Failure setback = writer.lastSetback();
            if (setback != null) {
                delays.warn(setback.message());
            }
        }
    }

    private void pauseWhileBehind() {
        paused = batcher.isDue();
        TopicPartition[] all = context.assignment().toArray(TopicPartition[]::new);
        if (paused) {
            context.pause(all);
        } else {
            context.resume(all);
        }
    }

    /** Connect remembers a pause across a rebalance. */
    @Override
    public void open(Collection<TopicPartition> assigned) {
        partitions().open(assigned);
        take(List.of());
        pauseWhileBehind();
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> delivered) {
        return partitions().toCommit(batcher.committable(delivered), delivered.keySet());
    }

    /** An append that is left under way does no harm: all before it in its stream are stored, and its ids are known again. */
    @Override
    public void close(Collection<TopicPartition> revoked) {
        partitions().close(revoked);
        if (batcher.drop(revoked)) {
            writer = null;
        }
    }

    @Override
    public void stop() {
        if (client != null) {
            client.close();
        }
    }
}
