package dev.hawser.node.config;

import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads sizes and times as people write them. Each method throws {@link IllegalArgumentException} for other text. */
public final class Quantities {
    private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,9}) *([A-Za-z]+)");
    private static final Map<String, Long> BYTES = Map.of("MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);
    private static final Map<String, Long> MILLIS = Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d",
            86_400_000L);

    private Quantities() {}

    static long bytes(String text, String examples) {
        return read(text, BYTES, "a size such as " + examples);
    }

    public static Duration duration(String text) {
        return Duration.ofMillis(read(text, MILLIS, "a time such as 600ms, 30s, 10m, 2h or 30d"));
    }

    private static long read(String text, Map<String, Long> units, String expected) {
        Matcher parts = QUANTITY.matcher(text);
        Long unit = parts.matches() ? units.get(parts.group(2)) : null;
        if (unit == null || Long.parseLong(parts.group(1)) > Long.MAX_VALUE / unit) {
            throw new IllegalArgumentException("\"" + text + "\" is not " + expected);
        }
        return Long.parseLong(parts.group(1)) * unit;
    }
}
