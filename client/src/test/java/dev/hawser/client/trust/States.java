package dev.hawser.client.trust;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Copies and fingerprints the state machine by reflection, so that no field that is added later escapes the search. */
final class States {
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Arrays.stream(type.getDeclaredFields()).filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .filter(Field::trySetAccessible).toList();
        }
    };

    private States() {}

    @SuppressWarnings("unchecked") // A copy has its original's type.
    static <T> T copy(T value) {
        if (value instanceof ArrayList<?> list) {
            List<Object> copy = new ArrayList<>();
            list.forEach(each -> copy.add(copy(each)));
            return (T) copy;
        } else if (value instanceof LinkedHashMap<?, ?> map) {
            Map<Object, Object> copy = new LinkedHashMap<>();
            map.forEach((key, each) -> copy.put(key, copy(each)));
            return (T) copy;
        }
        Object blank = blank(value);
        if (blank == null) {
            return value;
        }
        try {
            for (Field field : FIELDS.get(value.getClass())) {
                field.set(blank, copy(field.get(value)));
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
        }
        return (T) blank;
    }

    /** Null for what is immutable. */
    private static Object blank(Object value) {
        if (value instanceof Rounds) {
            return new Rounds<>(Rounds.Timing.NANOS, List.of(), 0);
        } else if (value instanceof Claims) {
            return new Claims<>();
        } else if (value instanceof Round) {
            return new Round(0);
        }
        return value instanceof Round.Witness ? new Round.Witness("", 0, false, 0) : null;
    }

    static long fingerprint(Object value) {
        long hash = 1;
        if (value instanceof Iterable<?> items) {
            for (Object item : items) {
                hash = mix(hash, fingerprint(item));
            }
        } else if (value instanceof Map<?, ?> map) {
            for (Map.Entry<?, ?> entry : map.entrySet()) {
                hash = mix(mix(hash, fingerprint(entry.getKey())), fingerprint(entry.getValue()));
            }
        } else if (value instanceof SignedRoutes<?> routes) {
            hash = routes.version() + 2;
        } else if (value instanceof Enum<?> constant) {
            hash = constant.name().hashCode();
        } else if (value != null && value.getClass().getName().startsWith("dev.hawser")) {
            try {
                for (Field field : FIELDS.get(value.getClass())) {
                    hash = mix(hash, fingerprint(field.get(value)));
                }
            } catch (IllegalAccessException e) {
                throw new LinkageError(e.getMessage(), e);
            }
        } else if (value != null) {
            hash = mix(2, value instanceof Long number ? number : value.hashCode());
        }
        return hash;
    }

    static long mix(long hash, long next) {
        long mixed = (Long.rotateLeft(hash, 27) ^ next) * 0x9E3779B97F4A7C15L + 0x632BE59BD9B4E019L;
        return mixed ^ (mixed >>> 31);
    }
}
