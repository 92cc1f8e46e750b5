package dev.hawser.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.text.JsonText;
import dev.hawser.client.text.NotText;
import dev.hawser.wire.EventEncoding;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Makes an event of a Kafka record. The same record always gives the same event, so Hawser knows a redelivery. */
final class RecordMapper {
    static final String PLACEHOLDERS = "{key}, {topic}, {partition} and {header.NAME}";

    private static final String HEADER = "header.";
    /** Leaves room in an id for the three numbers that follow. */
    private static final int LONGEST_TOPIC = 200;
    private static final int REPLACEMENT = 0xFFFD;
    private static final Pattern GENERATION = Pattern.compile("([a-zA-Z0-9._-]+):([1-9][0-9]{0,8})");
    private static final JsonFactory JSON = new JsonFactory();
    private static final JsonConverter STRUCTURES = new JsonConverter();

    static {
        STRUCTURES.configure(
                Map.of("schemas.enable", false, "decimal.format", "NUMERIC", "replace.null.with.default", false),
                false);
    }

    /** A record's event, and where it goes. */
    record Write(Delivered source, String tenant, String stream, Event event) {}

    private final Template<SinkRecord> tenant;
    private final Template<SinkRecord> stream;
    private final Template<SinkRecord> type;
    private final boolean json;
    private final Map<String, Integer> generations;
    /** Whether the converter has parsed plain JSON, and so may have changed its numbers. */
    private final boolean keysAreParsed;
    /** Whether the converter has taken the quotes off a value that is a string. */
    private final boolean valuesAreParsed;
    private final boolean keysAreDecoded;
    private final boolean valuesAreDecoded;
    private final boolean headersAreDecoded;

    RecordMapper(AbstractConfig config, Map<String, String> settings) {
        generations = generations(config.getString(HawserSinkConnector.GENERATIONS));
        keysAreParsed = UnsafeSettings.uses(settings, "key.converter", "Json");
        valuesAreParsed = UnsafeSettings.uses(settings, "value.converter", "Json");
        keysAreDecoded = UnsafeSettings.decodes(settings, "key.converter");
        valuesAreDecoded = UnsafeSettings.decodes(settings, "value.converter");
        headersAreDecoded = UnsafeSettings.decodes(settings, "header.converter");
        tenant = template(config.getString(Settings.TENANT));
        stream = template(config.getString(Settings.STREAM));
        type = template(config.getString(HawserSinkConnector.TYPE));
        json = config.getString(HawserSinkConnector.FORMAT).equals(HawserSinkConnector.JSON);
    }

    static Template<SinkRecord> template(String text) {
        return new Template<>(text, RecordMapper::field);
    }

    static Map<String, Integer> generations(String text) {
        Map<String, Integer> generations = new HashMap<>();
        for (String item : text.isBlank() ? new String[0] : text.split(",", -1)) {
            Matcher parts = GENERATION.matcher(item.strip());
            if (!parts.matches() || generations.put(parts.group(1), Integer.valueOf(parts.group(2))) != null) {
                throw new IllegalArgumentException("name each topic once, as in payments:2,usage:3");
            }
        }
        return generations;
    }

    private static Function<SinkRecord, String> field(String name) {
        if (name.startsWith(HEADER) && name.length() > HEADER.length()) {
            String key = name.substring(HEADER.length());
            return record -> {
                Header header = record.headers().lastWithName(key);
                return text(name, header == null ? null : bytes(header.schema(), header.value()));
            };
        }
        return switch (name) {
            case "key" -> record -> text(name, bytes(record.keySchema(), record.key()));
            case "topic" -> SinkRecord::topic;
            case "partition" -> record -> String.valueOf(record.originalKafkaPartition());
            default -> throw new IllegalArgumentException(
                    "there is no placeholder {" + name + "}; there are " + PLACEHOLDERS);
        };
    }

    private static String text(String placeholder, byte @Nullable [] bytes) {
        if (bytes == null) {
            throw new DataException("the connector's settings use {" + placeholder + "}, and this record has none");
        }
        String problem = NotText.problem(bytes);
        if (problem != null) {
            throw new DataException("the record's {" + placeholder + "} cannot be part of a name: it is " + problem);
        }
        return new String(bytes, StandardCharsets.UTF_8);
    }

    boolean recordsChooseTenant() {
        return !tenant.isConstant();
    }

    boolean recordsChooseStream() {
        return !stream.isConstant();
    }

    /** Throws {@link DataException} for a record that no cluster would take. */
    Write map(Delivered source) {
        SinkRecord record = source.record();
        if (keysAreParsed) {
            refuseSchemaless("key", record.keySchema(), record.key());
        }
        if (valuesAreParsed) {
            refuseSchemaless("value", record.valueSchema(), record.value());
        }
        if (keysAreDecoded) {
            refuseReplaced("key", record.keySchema(), record.key());
        }
        if (valuesAreDecoded) {
            refuseReplaced("value", record.valueSchema(), record.value());
        }
        if (headersAreDecoded) {
            record.headers().forEach(header -> refuseReplaced("header", header.schema(), header.value()));
        }
        byte[] data = valuesAreParsed && json && record.value() != null
                ? STRUCTURES.fromConnectData("", record.valueSchema(), record.value())
                : bytes(record.valueSchema(), record.value());
        if (data == null) {
            data = (json ? "null" : "").getBytes(StandardCharsets.UTF_8);
        }
        Write write = new Write(source, tenant.fill(record), stream.fill(record),
                new Event(id(record, ""), type.fill(record), data, json, metadata(record), occurredAt(record)));
        refuseFor(Limits.nameProblem("tenant name", write.tenant));
        Reply.Failure refusal = Limits.check(
                new Request.Append("", write.tenant, write.stream, Request.Append.ANY_VERSION, List.of(write.event)));
        refuseFor(refusal == null ? Limits.newStreamProblem(write.stream) : refusal.message());
        String notJson = json ? JsonText.problem(data) : null;
        if (notJson != null) {
            throw new DataException("the value is not JSON: " + notJson + "; to store other values, set "
                    + HawserSinkConnector.FORMAT + " to binary");
        }
        return write;
    }

    private static void refuseSchemaless(String part, @Nullable Schema schema, @Nullable Object value) {
        if (schema == null && value != null && !(value instanceof String)) {
            throw new DataException(
                    "its " + part + " is no string and has no schema, so JsonConverter may have changed it; set " + part
                            + ".converter to ByteArrayConverter");
        }
    }

    /** {@code StringConverter} puts U+FFFD for whatever it cannot decode, so that different keys become one. */
    private static void refuseReplaced(String part, @Nullable Schema schema, @Nullable Object value) {
        byte[] text = value instanceof byte[] || value instanceof ByteBuffer ? null : bytes(schema, value);
        if (text != null && new String(text, StandardCharsets.UTF_8).indexOf(REPLACEMENT) >= 0) {
            throw new DataException(
                    "its " + part + " has U+FFFD, which StringConverter puts for bytes that are not text; set "
                            + part + ".converter to ByteArrayConverter");
        }
    }

    /** Kafka takes any number, such as microseconds given by mistake. One that is no date stays only in the metadata. */
    private static @Nullable Instant occurredAt(SinkRecord record) {
        Instant time = record.timestamp() == null ? null : Instant.ofEpochMilli(record.timestamp());
        return time != null && EventEncoding.holds(time) ? time : null;
    }

    private static void refuseFor(@Nullable String problem) {
        if (problem != null) {
            throw new DataException(problem);
        }
    }

    TopicClaims.Claim claim(Write write) {
        return claim(write.tenant, write.source.record().originalTopic(), write.source.note().clusterId(),
                write.source.note().topicId());
    }

    /** Null if records choose their tenant. */
    TopicClaims.@Nullable Claim claim(String topic, String clusterId, String topicId) {
        return recordsChooseTenant() ? null : claim(tenant.text(), topic, clusterId, topicId);
    }

    /** Each Kafka cluster has its own claims, since an earlier release gave plain ids to the topics of all. */
    private TopicClaims.Claim claim(String ofTenant, String topic, String clusterId, String topicId) {
        return new TopicClaims.Claim(ofTenant, topic(topic, "@" + clusterId), topicId);
    }

    /** The write's event, if another topic has claimed the name of its own. */
    Event ofLaterTopic(Write write) {
        Event plain = write.event;
        return new Event(id(write.source.record(), "#" + write.source.note().topicId()), plain.type(), plain.data(),
                plain.json(), plain.metadata(), plain.occurredAt());
    }

    /** Stored events have these ids, so the form can never change. */
    private String id(SinkRecord record, String topicSuffix) {
        return topic(record.originalTopic(), topicSuffix) + ":" + record.originalKafkaPartition() + ":"
                + record.originalKafkaOffset()
                + (record.timestamp() == null ? "" : ":" + record.timestamp());
    }

    private String topic(String name, String suffix) {
        int generation = generations.getOrDefault(name, 1);
        String topic = name + (generation == 1 ? "" : "#" + generation) + suffix;
        return topic.length() > LONGEST_TOPIC
                ? "#" + UUID.nameUUIDFromBytes(topic.getBytes(StandardCharsets.UTF_8))
                : topic;
    }

    private static byte[] metadata(SinkRecord record) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (JsonGenerator out = JSON.createGenerator(text)) {
            out.writeStartObject();
            out.writeObjectFieldStart("kafka");
            out.writeStringField("topic", record.originalTopic());
            out.writeNumberField("partition", record.originalKafkaPartition());
            out.writeNumberField("offset", record.originalKafkaOffset());
            if (record.timestamp() != null) {
                out.writeNumberField("timestamp", record.timestamp());
            }
            writeBytes(out, "key", bytes(record.keySchema(), record.key()));
            if (!record.headers().isEmpty()) {
                out.writeArrayFieldStart("headers");
                for (Header header : record.headers()) {
                    out.writeStartObject();
                    out.writeStringField("name", header.key());
                    writeBytes(out, "value", bytes(header.schema(), header.value()));
                    out.writeEndObject();
                }
                out.writeEndArray();
            }
            if (record.value() == null) {
                out.writeBooleanField("tombstone", true);
            }
            out.writeEndObject();
            out.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toByteArray();
    }

    private static void writeBytes(JsonGenerator out, String name, byte @Nullable [] bytes) throws IOException {
        if (bytes == null) {
            out.writeNullField(name);
        } else if (NotText.problem(bytes) == null) {
            out.writeStringField(name, new String(bytes, StandardCharsets.UTF_8));
        } else {
            out.writeBinaryField(name + "_base64", bytes);
        }
    }

    /** What a converter gave: bytes and text as they are, and anything else as JSON. */
    private static byte @Nullable [] bytes(@Nullable Schema schema, @Nullable Object value) {
        if (value == null) {
            return null;
        } else if (value instanceof byte[] bytes) {
            return bytes;
        } else if (value instanceof ByteBuffer buffer) {
            byte[] bytes = new byte[buffer.remaining()];
            buffer.duplicate().get(bytes);
            return bytes;
        } else if (value instanceof String text) {
            if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
                throw new DataException("the record has text that is not valid Unicode");
            }
            return text.getBytes(StandardCharsets.UTF_8);
        }
        return STRUCTURES.fromConnectData("", schema, value);
    }
}
