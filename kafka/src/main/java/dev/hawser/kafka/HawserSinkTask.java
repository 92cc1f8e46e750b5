package dev.hawser.kafka;

import dev.hawser.client.HawserClient;
import dev.hawser.client.Importer;
import dev.hawser.client.OutcomeUnknownException;
import dev.hawser.kafka.BatchWriter.BadRecord;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the records that Connect delivers, and lets it commit only the offsets of those that Hawser holds. */
public final class HawserSinkTask extends SinkTask {
    private static final Logger LOG = LoggerFactory.getLogger(HawserSinkTask.class);
    /** After this the batch goes back to Connect, which keeps the consumer in its group, and offers the batch again. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final long RETRY_MILLIS = 500;

    private final Batcher batcher = new Batcher(this::store);
    private @Nullable HawserClient client;
    private @Nullable BatchWriter writer;
    private boolean tolerant;

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public void start(Map<String, String> settings) {
        AbstractConfig config = new AbstractConfig(HawserSinkConnector.definition(), settings, false);
        tolerant = String.valueOf(settings.get("errors.tolerance")).trim().equalsIgnoreCase("all");
        HawserClient connected = Settings.connect(config);
        client = connected;
        writer = new BatchWriter(new RecordMapper(config), () -> new Importer(connected, PATIENCE), tolerant);
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        batcher.add(records, System.nanoTime());
        if (!batcher.isEmpty()) {
            // Ends Connect's next poll at once if no more records are waiting.
            context.timeout(1);
        }
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> delivered) {
        return batcher.committable(delivered);
    }

    @Override
    public void close(Collection<TopicPartition> partitions) {
        batcher.drop(partitions);
    }

    private void store(Collection<SinkRecord> records) {
        try {
            Objects.requireNonNull(writer).write(records).forEach(this::report);
        } catch (OutcomeUnknownException e) {
            context.timeout(RETRY_MILLIS);
            throw new RetriableException("Hawser takes no writes just now: " + e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConnectException("Interrupted while writing to Hawser", e);
        }
    }

    private void report(BadRecord bad) {
        // Connect has a reporter only if it has a dead letter queue or an error log.
        ErrantRecordReporter reporter = context.errantRecordReporter();
        if (reporter != null) {
            reporter.report(bad.record(), bad.error());
        } else if (tolerant) {
            LOG.warn("Skipping a record, since errors.tolerance is all. {}", bad.error().getMessage());
        }
        if (!tolerant) {
            throw bad.error();
        }
    }

    @Override
    public void stop() {
        if (client != null) {
            client.close();
        }
    }
}
