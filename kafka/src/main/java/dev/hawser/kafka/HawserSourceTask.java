package dev.hawser.kafka;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/** Gives Connect a feed's events, from the offset that it last committed. */
public final class HawserSourceTask extends SourceTask {
    private static final long VERDICT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Trials trials = new Trials();
    private volatile @Nullable FeedReader reader;
    private volatile @Nullable Thread poller;
    private boolean needsTransactions;
    private volatile boolean lacksTransactions;

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public void start(Map<String, String> settings) {
        AbstractConfig config = new AbstractConfig(HawserSourceConnector.definition(), settings, false);
        UnsafeSettings.refuse(HawserSourceConnector.problems(settings));
        needsTransactions = UnsafeSettings.requiresExactlyOnce(settings);
        reader = new FeedReader(config, context.offsetStorageReader().offset(CursorOffset.PARTITION),
                needsTransactions);
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
        poller = Thread.currentThread();
        FeedReader feed = Objects.requireNonNull(reader);
        if (feed.isStale()) {
            feed.takeBack(trials.discard());
        }
        if (trials.isEmpty()) {
            trials.add(feed.next());
        }
        List<SourceRecord> records = trials.next(VERDICT_WAIT_NANOS);
        if (needsTransactions && lacksTransactions) {
            throw new ConnectException(
                    "This worker writes without transactions. Run the connector on distributed workers with"
                            + " exactly.once.source.support=enabled, or remove exactly.once.support");
        }
        return records;
    }

    /** Only a worker without transactions passes on its producer's answers as they come. Connect does not always hold it to the connector's setting. */
    @Override
    public void commitRecord(SourceRecord record, @Nullable RecordMetadata written) {
        if (!Thread.currentThread().equals(poller)) {
            lacksTransactions = true;
        }
        trials.settle(record);
    }

    /** Only a worker that writes in transactions commits between polls. It gives no verdict on a lone record that was filtered out. */
    @Override
    public void commit() {
        if (Thread.currentThread().equals(poller)) {
            trials.end();
        }
    }

    @Override
    public void stop() {
        FeedReader started = reader;
        if (started != null) {
            started.close();
        }
    }
}
