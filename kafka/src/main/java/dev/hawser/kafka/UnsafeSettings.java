package dev.hawser.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigException;

/**
 * Finds those of Connect's own settings with which a connector would lose or change data. A connector sees none of its worker's
 * settings, so where Connect's default is unsafe, it must have its own.
 */
final class UnsafeSettings {
    private static final String BYTES = "org.apache.kafka.connect.converters.ByteArrayConverter";
    private static final List<String> CONVERTERS = List.of("key.converter", "value.converter", "header.converter");
    private static final List<String> SAFE_RESETS = List.of("earliest", "none");

    private UnsafeSettings() {}

    /** Each problem has its remedy. */
    static List<String> ofSink(Map<String, String> settings) {
        List<String> problems = new ArrayList<>();
        if (!is(settings, "consumer.override.isolation.level", "read_committed")) {
            problems.add(
                    "Set consumer.override.isolation.level to read_committed, or the records of aborted transactions are stored");
        }
        if (is(settings, "consumer.override.enable.auto.commit", "true")) {
            problems.add(
                    "Remove consumer.override.enable.auto.commit, which commits the offsets of records that are not stored");
        }
        String reset = "consumer.override.auto.offset.reset";
        if (has(settings, reset) && SAFE_RESETS.stream().noneMatch(safe -> is(settings, reset, safe))) {
            problems.add("Remove " + reset
                    + ", with which records are skipped after a reset of the offsets, and in a new partition;"
                    + " to begin at a topic's end, create the connector stopped, and set its offsets");
        }
        if (isTolerant(settings) && connectMayRefuse(settings) && !(is(settings, "errors.log.enable", "true")
                && is(settings, "errors.log.include.messages", "true"))) {
            problems.add(
                    "Set errors.log.enable and errors.log.include.messages to true, or a record that a converter or a"
                            + " transformation refuses can be left out with no trace of its offset");
        }
        for (String converter : CONVERTERS) {
            if (!has(settings, converter)) {
                problems.add("Set " + converter + ", usually to " + BYTES
                        + ", since the worker's default may change what is stored");
            }
        }
        if (uses(settings, "header.converter", "SimpleHeader") || uses(settings, "header.converter", "Simple")
                || uses(settings, "header.converter", "Json")) {
            problems.add(
                    "Set header.converter to " + BYTES + ", since this one changes headers that look like numbers");
        }
        if (uses(settings, "value.converter", "Json")) {
            if (is(settings, "value.converter.schemas.enable", "false")
                    || has(settings, "value.converter.schema.content")) {
                problems.add("Set value.converter to " + BYTES
                        + " for plain JSON, since JsonConverter rounds its decimals and overflows its integers");
            } else if (!is(settings, "value.converter.replace.null.with.default", "false")) {
                problems.add("Set value.converter to " + BYTES
                        + " for plain JSON. If each value has a schema and a payload, set"
                        + " value.converter.replace.null.with.default to false, or a null is stored as its field's default");
            }
        }
        return problems;
    }

    /** Of a sink task's consumer, which has the worker's settings where the connector has none. */
    static List<String> ofConsumer(String offsetReset, boolean commitsByItself) {
        List<String> problems = new ArrayList<>();
        if (!SAFE_RESETS.contains(offsetReset)) {
            problems.add("Set consumer.override.auto.offset.reset to earliest, since the worker's " + offsetReset
                    + " skips records");
        }
        if (commitsByItself) {
            problems.add(
                    "Set consumer.override.enable.auto.commit to false, or the worker commits the offsets of records that are not stored");
        }
        return problems;
    }

    /** The task never sees such a record, and Connect does not wait for its dead letter. */
    private static boolean connectMayRefuse(Map<String, String> settings) {
        return has(settings, "transforms") || CONVERTERS.stream()
                .anyMatch(converter -> !uses(settings, converter, "ByteArray") && !uses(settings, converter, "String"));
    }

    /** Whether what this converter gives may hold text that {@code StringConverter} has decoded. */
    static boolean decodes(Map<String, String> settings, String converter) {
        return (has(settings, "transforms") ? CONVERTERS : List.of(converter)).stream()
                .anyMatch(each -> uses(settings, each, "String"));
    }

    static List<String> ofSource(Map<String, String> settings) {
        List<String> problems = new ArrayList<>();
        if (!has(settings, "value.converter")
                || (uses(settings, "value.converter", "String") && !mayMakeText(settings))) {
            problems.add("Set value.converter, usually to " + BYTES
                    + ". StringConverter, which may be the worker's default, writes none of an event's data");
        }
        if (isTolerant(settings)) {
            problems.add(
                    "Remove errors.tolerance, with which Connect leaves out events that it cannot copy; to leave some out on"
                            + " purpose, use " + HawserSourceConnector.TYPES + " or a Filter transformation");
        }
        if (is(settings, "producer.override.acks", "0") || is(settings, "producer.override.acks", "1")) {
            problems.add("Remove producer.override.acks, with which a broker's crash loses events");
        }
        String inFlight = "producer.override.max.in.flight.requests.per.connection";
        if (has(settings, inFlight) && !is(settings, inFlight, "1") && !requiresExactlyOnce(settings)
                && !is(settings, "producer.override.enable.idempotence", "true")) {
            problems.add(
                    "Set producer.override.enable.idempotence to true, or " + inFlight + " lets events change places");
        }
        return problems;
    }

    /** Of Kafka's own transformations, only {@code Cast} makes text of a value's bytes. */
    private static boolean mayMakeText(Map<String, String> settings) {
        return has(settings, "transforms") && Stream.of(String.valueOf(settings.get("transforms")).split(",", -1))
                .map(name -> String.valueOf(settings.get("transforms." + name.trim() + ".type")).trim())
                .anyMatch(type -> type.endsWith("Cast$Value")
                        || (type.contains(".") && !type.startsWith("org.apache.kafka.")));
    }

    /** For a task, whose connector may have been created before its settings were checked. */
    static void refuse(List<String> problems) {
        if (!problems.isEmpty()) {
            throw new ConfigException(String.join(". ", problems));
        }
    }

    static boolean isTolerant(Map<String, String> settings) {
        return is(settings, "errors.tolerance", "all");
    }

    static boolean requiresExactlyOnce(Map<String, String> settings) {
        return is(settings, "exactly.once.support", "required");
    }

    /** Connect also takes a class without its package, and without the word Converter. */
    static boolean uses(Map<String, String> settings, String converter, String kind) {
        return String.valueOf(settings.get(converter)).trim()
                .matches("(org\\.apache\\.kafka\\..*\\.)?" + kind + "(Converter)?");
    }

    static boolean has(Map<String, String> settings, String name) {
        String value = settings.get(name);
        return value != null && !value.isBlank();
    }

    private static boolean is(Map<String, String> settings, String name, String value) {
        return String.valueOf(settings.get(name)).trim().equalsIgnoreCase(value);
    }
}
