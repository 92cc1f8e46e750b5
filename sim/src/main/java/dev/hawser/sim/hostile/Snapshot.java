package dev.hawser.sim.hostile;

import static dev.hawser.protocol.Shards.DIRECTORY;

import dev.hawser.consensus.Replica;
import dev.hawser.directory.Directory;
import dev.hawser.sim.world.Boot;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Every field of every replica on a node, found by reflection so that none can be overlooked: logs, terms, votes,
 * timers, tallies and waiting reads.
 */
final class Snapshot {
    /**
     * A frame that does not fit may show that entries are missing, so it may cause a request for them, or a resend.
     * These fields steer only that.
     */
    private static final Set<String> RESENDING = Set.of("resendAsked", "sent", "divergedTerm", "loading", "rewoundTo",
            "rewoundAt");

    private static final ClassValue<Field[]> FIELDS = new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
            if (!type.getPackageName().equals(Replica.class.getPackageName())) {
                return new Field[0];
            }
            Field[] fields = Arrays.stream(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()) && !RESENDING.contains(field.getName())
                            && field.getType() != Replica.class)
                    .toArray(Field[]::new);
            Arrays.stream(fields).forEach(field -> field.setAccessible(true));
            return type.isHidden() ? new Field[0] : fields;
        }
    };

    private final List<String> names = new ArrayList<>(512);
    private final List<@Nullable Object> values = new ArrayList<>(512);
    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>(64));

    Snapshot(Boot boot) {
        Directory directory = boot.engine().directory();
        add("directory", directory.position());
        for (int shard = DIRECTORY; shard < directory.shardCount(); shard++) {
            add("replica", boot.engine().replica(shard));
        }
    }

    private void add(String name, @Nullable Object value) {
        Field[] fields = value == null ? new Field[0] : FIELDS.get(value.getClass());
        if (fields.length > 0) {
            if (visited.add(Objects.requireNonNull(value))) {
                addFields(value, fields);
            }
        } else if (value instanceof Collection<?> items) {
            add(name, items.size());
            items.forEach(item -> add(name, item));
        } else if (value instanceof long[] words) {
            Arrays.stream(words).forEach(word -> add(name, word));
        } else if (value instanceof Map<?, ?> map) {
            add(name, map.values());
        } else {
            // What is left is immutable, or lies outside the replica.
            names.add(name);
            values.add(value);
        }
    }

    private void addFields(Object owner, Field[] fields) {
        try {
            for (Field field : fields) {
                add(field.getName(), field.get(owner));
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The first field that differs, or null. */
    @Nullable
    String changeSince(Snapshot before) {
        for (int i = 0; i < Math.min(values.size(), before.values.size()); i++) {
            if (!Objects.equals(values.get(i), before.values.get(i))) {
                return names.get(i) + " went from " + before.values.get(i) + " to " + values.get(i);
            }
        }
        return values.size() == before.values.size() ? null : "the number of fields";
    }
}
