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
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every field of every replica on a node, found by reflection so that none can be overlooked: logs, terms, votes,
 * timers, tallies, waiting reads, and the blocks and early acks that the node holds for them.
 */
final class Snapshot {
    /**
     * A frame that does not fit may show that entries are missing, so it may cause a request for them, or a resend.
     * These fields steer only that.
     */
    private static final Set<String> RESENDING = Set.of("resendAsked", "sent", "divergedTerm", "loading", "rewoundTo",
            "rewoundAt");

    /** The node's own parts. Each replica leads to them, and they lead to the rows of the others. */
    private static final Set<String> SHARED = Set.of("Blocks", "MemberSet");

    /** Left out, so that a part which is made when first needed is the same empty as absent. */
    private static final Set<Object> BLANKS = Set.of(0, 0L, false);

    private static final ClassValue<Field[]> FIELDS = new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
            if (!type.getPackageName().equals(Replica.class.getPackageName())) {
                return new Field[0];
            }
            Field[] fields = Stream
                    .concat(Arrays.stream(get(type.getSuperclass())), Arrays.stream(type.getDeclaredFields()))
                    .filter(field -> !Modifier.isStatic(field.getModifiers()) && !RESENDING.contains(field.getName())
                            && field.getType() != Replica.class)
                    .toArray(Field[]::new);
            Arrays.stream(fields).forEach(field -> field.setAccessible(true));
            return type.isHidden() ? new Field[0] : fields;
        }
    };

    private final List<String> names = new ArrayList<>(512);
    private final List<Object> values = new ArrayList<>(512);
    /** Where the values of each shard's replica end. */
    private final List<Integer> ends = new ArrayList<>();
    /** Added after the replicas, so that a row counts as part of its own. */
    private final List<Object> shared = new ArrayList<>();
    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>(64));

    Snapshot(Boot boot) {
        Directory directory = boot.engine().directory();
        add("directory", directory.position());
        for (int shard = DIRECTORY; shard < directory.shardCount(); shard++) {
            add("replica", boot.engine().replica(shard));
            ends.add(values.size());
        }
        while (!shared.isEmpty()) {
            addFields(shared.removeFirst());
        }
    }

    private void add(String name, @Nullable Object value) {
        if (value != null && FIELDS.get(value.getClass()).length > 0) {
            if (!visited.add(value)) {
                return;
            }
            if (SHARED.contains(value.getClass().getSimpleName())) {
                shared.add(value);
            } else {
                addFields(value);
            }
        } else if (value instanceof Collection<?> items) {
            add(name, items.size());
            items.forEach(item -> add(name, item));
        } else if (value instanceof Object[] items) {
            add(name, Arrays.asList(items));
        } else if (value instanceof int[] numbers) {
            add(name, Arrays.toString(numbers));
        } else if (value instanceof long[] words) {
            add(name, Arrays.toString(words));
        } else if (value instanceof Map<?, ?> map) {
            add(name, map.values());
        } else if (value != null && !BLANKS.contains(value)) {
            // What is left is immutable, or lies outside the replica.
            names.add(name);
            values.add(value);
        }
    }

    private void addFields(Object owner) {
        try {
            for (Field field : FIELDS.get(owner.getClass())) {
                add(field.getName(), field.get(owner));
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** How many replicas differ. */
    long replicasChangedSince(Snapshot before) {
        return IntStream.range(0, ends.size()).filter(place -> !replica(place).equals(before.replica(place))).count();
    }

    private List<Object> replica(int place) {
        return values.subList(place == 0 ? 0 : ends.get(place - 1), ends.get(place));
    }

    /** The first field that differs, or null. */
    @Nullable
    String changeSince(Snapshot before) {
        for (int i = 0; i < Math.min(values.size(), before.values.size()); i++) {
            if (!values.get(i).equals(before.values.get(i)) || !names.get(i).equals(before.names.get(i))) {
                return before.names.get(i) + " = " + before.values.get(i) + " gave way to " + names.get(i) + " = "
                        + values.get(i);
            }
        }
        return values.size() == before.values.size() ? null : "a field was set or cleared";
    }
}
