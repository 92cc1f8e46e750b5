package dev.hawser.kafka;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Writes Kafka's records to Hawser's streams, each exactly once. */
public final class HawserSinkConnector extends SinkConnector {
    static final String TYPE = "hawser.type";
    static final String FORMAT = "hawser.format";
    /** Names the restores and recoveries for which the offsets have been moved back. See {@link Clearance}. */
    static final String HISTORY = "hawser.history";
    static final String GENERATIONS = "hawser.topic.generations";
    static final String JSON = "json";

    private Map<String, String> settings = Map.of();

    static ConfigDef definition() {
        ConfigDef.Validator name = ConfigDef.CompositeValidator.of(new ConfigDef.NonNullValidator(),
                Settings.checkedBy(Settings::requireName), Settings.checkedBy(RecordMapper::template));
        String placeholders = " It may hold " + RecordMapper.PLACEHOLDERS + ".";
        return Settings.common()
                .define(Settings.TENANT, ConfigDef.Type.STRING, ConfigDef.NO_DEFAULT_VALUE, name, Importance.HIGH,
                        "The tenant to write to." + placeholders)
                .define(Settings.STREAM, ConfigDef.Type.STRING, "{key}", name, Importance.HIGH,
                        "The stream to write to." + placeholders)
                .define(TYPE, ConfigDef.Type.STRING, "{topic}", name, Importance.MEDIUM,
                        "The event's type." + placeholders)
                .define(FORMAT, ConfigDef.Type.STRING, JSON, ConfigDef.ValidString.in(JSON, "binary"),
                        Importance.MEDIUM,
                        "Whether a record's value is stored as JSON, which it must then be, or as binary data.")
                .define(HISTORY, ConfigDef.Type.STRING, Histories.ORIGINAL, new ConfigDef.NonNullValidator(),
                        Importance.LOW,
                        "After a restore or a recovery of Hawser: the name that the failed task gives, once the offsets are moved back.")
                .define(GENERATIONS, ConfigDef.Type.STRING, "",
                        ConfigDef.CompositeValidator.of(new ConfigDef.NonNullValidator(),
                                Settings.checkedBy(RecordMapper::generations)),
                        Importance.LOW,
                        "For topics that were deleted and created again: TOPIC:2 for the second of that name, and so on, separated by commas.");
    }

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public ConfigDef config() {
        return definition();
    }

    @Override
    public Config validate(Map<String, String> proposed) {
        return Settings.validate(definition(), proposed, UnsafeSettings.ofSink(proposed));
    }

    @Override
    public void start(Map<String, String> given) {
        settings = new HashMap<>(given);
    }

    @Override
    public Class<? extends Task> taskClass() {
        return HawserSinkTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        return Collections.nCopies(maxTasks, settings);
    }

    @Override
    public void stop() {}
}
