package dev.hawser.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.jspecify.annotations.Nullable;

/** Follows one of Hawser's feeds into Kafka, with the feed's cursor as the offset. */
public final class HawserSourceConnector extends SourceConnector {
    static final String ALL_TENANTS = "hawser.all.tenants";
    static final String TYPES = "hawser.types";
    static final String TOPIC = "hawser.topic";
    static final String START_CURSOR = "hawser.start.cursor";
    /**
     * Lets the task go on from where a restore or a recovery cut the log, without copying the whole feed again. It is off
     * because Kafka then holds events that Hawser has lost, and nobody would be told. Turn it on once the task has failed
     * with {@code lost_in_restore} and the topic's consumers know of the loss; turn it off when new events have been
     * copied. See journal/kafka.md.
     */
    static final String ACCEPT_LOSS = "hawser.accept.loss";

    private Map<String, String> settings = Map.of();

    static ConfigDef definition() {
        ConfigDef.Validator name = Settings.checkedBy(Settings::requireName);
        return Settings.common()
                .define(Settings.TENANT, ConfigDef.Type.STRING, null, name, Importance.HIGH,
                        "The tenant whose feed to follow.")
                .define(ALL_TENANTS, ConfigDef.Type.BOOLEAN, false, new ConfigDef.NonNullValidator(), Importance.HIGH,
                        "Follow every tenant, in place of one.")
                .define(Settings.STREAM, ConfigDef.Type.STRING, null, name, Importance.LOW, "Follow only this stream.")
                .define(TYPES, ConfigDef.Type.LIST, "", new ConfigDef.NonNullValidator(), Importance.LOW,
                        "Copy only events of these types.")
                .define(TOPIC, ConfigDef.Type.STRING, ConfigDef.NO_DEFAULT_VALUE,
                        ConfigDef.CompositeValidator.of(new ConfigDef.NonNullValidator(),
                                Settings.checkedBy(EventMapper::requireTopic)),
                        Importance.HIGH, "The topic to write to. It may hold " + EventMapper.PLACEHOLDERS + ".")
                .define(START_CURSOR, ConfigDef.Type.STRING, null, Importance.LOW,
                        "Where to begin while Connect has no offset. The default is the feed's beginning.")
                .define(ACCEPT_LOSS, ConfigDef.Type.BOOLEAN, false, new ConfigDef.NonNullValidator(), Importance.LOW,
                        "If a restore lost events that were already copied, go on from where it cut the log.");
    }

    static List<String> problems(Map<String, String> settings) {
        return Stream.concat(Stream.ofNullable(scopeProblem(settings)), UnsafeSettings.ofSource(settings).stream())
                .toList();
    }

    /** What is wrong with the choice of tenants, or null. Leaving the tenant out by mistake must not copy every tenant's events. */
    private static @Nullable String scopeProblem(Map<String, String> settings) {
        boolean all = Boolean.parseBoolean(String.valueOf(settings.get(ALL_TENANTS)).trim());
        if (all == (settings.get(Settings.TENANT) != null)) {
            return "Either set " + Settings.TENANT + ", or set " + ALL_TENANTS + " to true";
        }
        if (all && settings.get(Settings.STREAM) != null) {
            return Settings.STREAM + " needs " + Settings.TENANT;
        }
        return all && String.valueOf(settings.get(TOPIC)).contains("{type}")
                ? "Take {type} out of " + TOPIC
                        + ", with which any tenant could write to another's topic, or stop this connector"
                        + " with a type that Kafka refuses. Use the header hawser.type, or one connector for each type, with "
                        + TYPES
                : null;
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
        return Settings.validate(definition(), proposed, problems(proposed));
    }

    @Override
    public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> proposed) {
        return ExactlyOnceSupport.SUPPORTED;
    }

    @Override
    public boolean alterOffsets(Map<String, String> current, Map<Map<String, ?>, Map<String, ?>> offsets) {
        offsets.forEach((partition, offset) -> {
            if (offset != null
                    && !(CursorOffset.PARTITION.equals(partition) && offset.get(CursorOffset.KEY) instanceof String)) {
                throw new ConnectException("This connector's offset has the form "
                        + "{\"partition\": {\"feed\": \"hawser\"}, \"offset\": {\"cursor\": \"...\"}}");
            }
        });
        return true;
    }

    @Override
    public void start(Map<String, String> given) {
        settings = new HashMap<>(given);
    }

    @Override
    public Class<? extends Task> taskClass() {
        return HawserSourceTask.class;
    }

    /** A feed has one cursor, and so one task. */
    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        return List.of(settings);
    }

    @Override
    public void stop() {}
}
