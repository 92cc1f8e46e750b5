package dev.hawser.sim.hostile;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.BatchFormat;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SaltedEvent;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sections;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.sim.world.Dice;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists a lie for each field of a value, however deep. It works by reflection, so a new field is covered at once. */
public final class Lies {
    /**
     * A changed copy of a value.
     *
     * @param field such as {@code Append.runs.entries.term}; it ends in {@code []} if an item was added or left out
     */
    public record Lie(String field, Supplier<Object> tell) {}

    /** How to take a value apart and put it together again. */
    private record Anatomy(List<String> names, List<Method> getters, Constructor<?> constructor) {}

    private static final Map<Class<?>, List<String>> NOT_RECORDS = Map.of(UnsequencedAppend.class,
            List.of("format", "tenantId", "tenant", "stream", "salted"));
    private static final Map<Class<?>, Anatomy> ANATOMIES = new ConcurrentHashMap<>();

    /** An entry's fields. Its hash is worked out from them. */
    public record EntryFields(int shard, long term, long index, Hash previous, Body body) {}

    /** The fields of an entry's sections, which share one time and tenant. */
    public record SectionsFields(long timeMillis, Id128 tenantId, String tenant, boolean atomic,
            List<SectionFields> sections) {
        static SectionsFields of(Sections body) {
            return new SectionsFields(body.timeMillis(), body.owner(),
                    body.sections().getFirst().unsequenced().tenant(), body.atomic(),
                    body.sections().stream().map(each -> new SectionFields(each.firstVersion(),
                            each.unsequenced().stream(), each.unsequenced().salted())).toList());
        }

        Sections body() {
            return new Sections(atomic, sections.stream().map(each -> new EventBatch(each.firstVersion, timeMillis,
                    new UnsequencedAppend(BatchFormat.V2, tenantId, tenant, each.stream, each.salted))).toList());
        }
    }

    public record SectionFields(long firstVersion, String stream, List<SaltedEvent> salted) {}

    /** A block's fields. Its bytes and its root are worked out from them. */
    public record BlockFields(List<Entry> entries) {}

    /** A run's fields. Each entry's index, link and header are worked out from them. */
    public record RunFields(int shard, long term, long firstIndex, Hash previous, List<Body> bodies, Seal seal) {}

    private final Hash cluster;
    private final Dice dice;

    public Lies(Hash cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
    }

    public List<Lie> about(Object value) {
        List<Lie> lies = new ArrayList<>();
        collect(value.getClass().getSimpleName(), value, changed -> changed, lies);
        return lies;
    }

    private void collect(String field, @Nullable Object value, UnaryOperator<Object> rebuild, List<Lie> lies) {
        switch (value) {
            case null -> {
            }
            case Entry entry -> collect(field,
                    new EntryFields(entry.shard(), entry.term(), entry.index(), entry.header().previous(),
                            entry.body()),
                    changed -> rebuild.apply(entry((EntryFields) changed)), lies);
            case Block block -> collect(field,
                    new BlockFields(IntStream.range(0, block.size()).mapToObj(block::entry).toList()),
                    changed -> rebuild.apply(block((BlockFields) changed)), lies);
            case Run run -> collect(field,
                    new RunFields(run.shard(), run.end().term(), run.firstIndex(), run.entries().previous(0),
                            run.batch().entries().stream().map(Entry::body).toList(), run.seal()),
                    changed -> rebuild.apply(run((RunFields) changed)), lies);
            case Sections sections -> collect(field, SectionsFields.of(sections),
                    changed -> rebuild.apply(((SectionsFields) changed).body()), lies);
            case List<?> items -> collectItems(field, items, rebuild, lies);
            case Record _,UnsequencedAppend _ when !(value instanceof Hash || value instanceof Id128) -> {
                Anatomy anatomy = ANATOMIES.computeIfAbsent(value.getClass(), Lies::anatomy);
                @Nullable
                Object[] parts = anatomy.getters.stream().map(getter -> get(getter, value)).toArray();
                for (int i = 0; i < parts.length; i++) {
                    int at = i;
                    collect(field + "." + anatomy.names.get(at), parts[at],
                            changed -> rebuild.apply(build(anatomy, parts, at, changed)), lies);
                }
            }
            default -> lies.add(new Lie(field, () -> rebuild.apply(other(value))));
        }
    }

    private void collectItems(String field, List<?> items, UnaryOperator<Object> rebuild, List<Lie> lies) {
        if (items.isEmpty()) {
            return;
        }
        int at = dice.nextInt(items.size());
        collect(field, items.get(at), changed -> {
            List<Object> copy = new ArrayList<>(items);
            copy.set(at, changed);
            return rebuild.apply(copy);
        }, lies);
        lies.add(new Lie(field + "[]", () -> {
            List<Object> copy = new ArrayList<>(items);
            switch (dice.nextInt(3)) {
                case 0 -> copy.remove(at);
                case 1 -> copy.add(items.get(at));
                default -> copy.clear();
            }
            return rebuild.apply(copy);
        }));
    }

    private Object other(Object value) {
        return switch (value) {
            case Long number -> otherNumber(number, WireReader.MAX_NUMBER);
            case Integer number -> (int) otherNumber(number, Integer.MAX_VALUE - 1);
            case Boolean flag -> !flag;
            case Instant time -> time.plusNanos(1);
            case String text -> text + "x";
            case Set<?> names -> Set.of("x" + names.size());
            case Hash hash -> new Hash(hash.a(), hash.b(), hash.c(), hash.d() ^ 1L << dice.nextInt(Long.SIZE));
            case Id128 id -> new Id128(id.high() ^ 1L << dice.nextInt(Long.SIZE), id.low());
            case BitSet places -> {
                BitSet changed = (BitSet) places.clone();
                changed.flip(dice.nextInt(dice.among(1, 2, 8, 2 * Block.MAX_ENTRIES)));
                yield changed;
            }
            case byte[] bytes -> {
                byte[] changed = Arrays.copyOf(bytes, Math.max(1, bytes.length));
                changed[dice.nextInt(changed.length)] ^= (byte) (1 << dice.nextInt(Byte.SIZE));
                yield changed;
            }
            case Enum<?> choice -> {
                Object[] all = choice.getDeclaringClass().getEnumConstants();
                yield all[(choice.ordinal() + dice.nextInt(1, all.length)) % all.length];
            }
            default -> throw new IllegalStateException("no lie is known for " + value.getClass());
        };
    }

    private long otherNumber(long number, long largest) {
        long other = switch (dice.nextInt(7)) {
            case 0 -> 0;
            case 1 -> number - 1;
            case 2 -> dice.nextInt(12);
            case 3 -> 1_000_000_000;
            case 4 -> largest - dice.nextInt(2);
            default -> number + 1;
        };
        return other == number ? number + 1 : other;
    }

    private Entry entry(EntryFields fields) {
        return new Entry(cluster, fields.shard, fields.term, fields.index, fields.previous, fields.body);
    }

    private Block block(BlockFields fields) {
        if (fields.entries.isEmpty()) {
            throw new IllegalArgumentException("a block without entries has no root");
        }
        return Block.of(cluster, fields.entries);
    }

    private Run run(RunFields fields) {
        if (fields.bodies.isEmpty()) {
            throw new IllegalArgumentException("a run without entries has no start");
        }
        LogPosition before = new LogPosition(fields.term, fields.firstIndex - 1, fields.previous);
        return Run.of(cluster,
                new SealedBatch(Forger.chain(cluster, fields.shard, fields.term, before, fields.bodies), fields.seal));
    }

    private static Anatomy anatomy(Class<?> type) {
        List<String> names = type.isRecord()
                ? Arrays.stream(type.getRecordComponents()).map(RecordComponent::getName).toList()
                : Objects.requireNonNull(NOT_RECORDS.get(type));
        try {
            List<Method> getters = new ArrayList<>();
            for (String name : names) {
                getters.add(type.getMethod(name));
            }
            return new Anatomy(names, getters,
                    type.getConstructor(getters.stream().map(Method::getReturnType).toArray(Class<?>[]::new)));
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
        }
    }

    private static @Nullable Object get(Method getter, Object owner) {
        try {
            return getter.invoke(owner);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Object build(Anatomy anatomy, @Nullable Object[] parts, int at, Object changed) {
        @Nullable
        Object[] copy = parts.clone();
        copy[at] = changed;
        try {
            return anatomy.constructor.newInstance(copy);
        } catch (InvocationTargetException refused) {
            throw new IllegalArgumentException(refused);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The bytes with one changed, some cut off, some inserted, or a stretch replaced by noise. */
    public byte[] garble(byte[] bytes) {
        int at = dice.nextInt(bytes.length + 1);
        byte[] noise = new byte[dice.among(1, 1, 2, 9, 64)];
        dice.nextBytes(noise);
        if (dice.oneIn(4)) {
            Arrays.fill(noise, (byte) dice.among(0, 0x7f, 0x80, 0xff));
        }
        int resume = Math.min(bytes.length, at + dice.among(0, noise.length, noise.length, noise.length, bytes.length));
        return new WireWriter().raw(Arrays.copyOf(bytes, at)).raw(dice.oneIn(8) ? new byte[0] : noise)
                .raw(Arrays.copyOfRange(bytes, resume, bytes.length)).toBytes();
    }
}
