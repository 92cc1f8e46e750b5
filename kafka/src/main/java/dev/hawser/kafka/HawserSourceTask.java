package dev.hawser.kafka;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/** Gives Connect a feed's events, from the offset that it last committed. */
public final class HawserSourceTask extends SourceTask {
    private static final long VERDICT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Trials trials = new Trials();
    private volatile @Nullable FeedReader reader;
    private volatile @Nullable Thread poller;

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public void start(Map<String, String> settings) {
        AbstractConfig config = new AbstractConfig(HawserSourceConnector.definition(), settings, false);
        UnsafeSettings.refuse(HawserSourceConnector.problems(settings));
        if (UnsafeSettings.requiresExactlyOnce(settings)) {
            trials.end();
        }
        reader = new FeedReader(config, context.offsetStorageReader().offset(CursorOffset.PARTITION),
                UnsafeSettings.requiresExactlyOnce(settings));
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
        poller = Thread.currentThread();
        if (trials.isEmpty()) {
            trials.add(Objects.requireNonNull(reader).next());
        }
        return trials.next(VERDICT_WAIT_NANOS);
    }

    @Override
    public void commitRecord(SourceRecord record, @Nullable RecordMetadata written) {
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
