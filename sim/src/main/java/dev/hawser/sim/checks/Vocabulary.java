package dev.hawser.sim.checks;

import dev.hawser.protocol.log.Entry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types, fields and constants that a release has in its messages and on its disks. */
final class Vocabulary {
    private static final ClassValue<List<RecordComponent>> FIELDS = new ClassValue<>() {
        @Override
        protected List<RecordComponent> computeValue(Class<?> type) {
            return type.isRecord() ? List.of(type.getRecordComponents()) : List.of();
        }
    };

    private final Map<String, Set<String>> membersByType = new HashMap<>();

    /** Each line names a type, and then its fields or constants. */
    Vocabulary(String text) {
        text.lines().filter(line -> !line.startsWith("#")).map(line -> List.of(line.split(" ", -1)))
                .forEach(words -> membersByType.computeIfAbsent(words.getFirst(), _ -> new HashSet<>())
                        .addAll(words.subList(1, words.size())));
    }

    static Vocabulary load(String... resources) {
        return new Vocabulary(Stream.of(resources).map(Vocabulary::text).collect(Collectors.joining()));
    }

    private static String text(String resource) {
        try (InputStream in = Objects.requireNonNull(Vocabulary.class.getResourceAsStream(resource), resource)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Names a part of the value that the release lacks, or gives null. A new field passes while it holds nothing. */
    @Nullable
    String firstUnknown(@Nullable Object value) {
        if (value instanceof Collection<?> items) {
            return items.stream().map(this::firstUnknown).filter(Objects::nonNull).findFirst().orElse(null);
        } else if (value instanceof Entry entry) {
            return entry.body().hasFormat4Events() && !membersByType.containsKey("Sections")
                    ? "events of format 4"
                    : firstUnknown(List.of(entry.header(), entry.body()));
        } else if (value == null || !value.getClass().getName().startsWith("dev.hawser.")) {
            return null;
        }
        String type = (value instanceof Enum<?> each ? each.getDeclaringClass() : value.getClass()).getSimpleName();
        Set<String> members = membersByType.get(type);
        if (members == null) {
            return type;
        } else if (value instanceof Enum<?> constant) {
            return members.contains(constant.name()) ? null : type + "." + constant.name();
        }
        for (RecordComponent field : FIELDS.get(value.getClass())) {
            Object held = read(field, value);
            if (members.contains(field.getName())) {
                String unknown = firstUnknown(held);
                if (unknown != null) {
                    return unknown;
                }
            } else if (!isBlank(held)) {
                return type + "." + field.getName();
            }
        }
        return null;
    }

    private static boolean isBlank(@Nullable Object value) {
        return switch (value) {
            case null -> true;
            case Boolean set -> !set;
            case Number number -> number.doubleValue() == 0;
            case Collection<?> items -> items.isEmpty();
            case Map<?, ?> items -> items.isEmpty();
            case byte[] bytes -> bytes.length == 0;
            case Record parts -> FIELDS.get(parts.getClass()).stream().allMatch(field -> isBlank(read(field, parts)));
            default -> false;
        };
    }

    private static @Nullable Object read(RecordComponent field, Object owner) {
        try {
            return field.getAccessor().invoke(owner);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(field + " cannot be read", e);
        }
    }
}
