package dev.hawser.kafka;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/** Gives Connect a feed's events, from the offset that it last committed. */
public final class HawserSourceTask extends SourceTask {
    private volatile @Nullable FeedReader reader;

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public void start(Map<String, String> settings) {
        AbstractConfig config = new AbstractConfig(HawserSourceConnector.definition(), settings, false);
        String problem = HawserSourceConnector.scopeProblem(settings);
        if (problem != null) {
            throw new ConfigException(problem);
        }
        Map<String, Object> offset = context.offsetStorageReader().offset(CursorOffset.PARTITION);
        reader = new FeedReader(config, offset == null
                ? config.getString(HawserSourceConnector.START_CURSOR)
                : String.valueOf(offset.get(CursorOffset.KEY)));
    }

    @Override
    public List<SourceRecord> poll() {
        return Objects.requireNonNull(reader).next();
    }

    @Override
    public void stop() {
        FeedReader started = reader;
        if (started != null) {
            started.close();
        }
    }
}
