package dev.hawser.protocol.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The scanner is a second reader of entries. Wherever it differed from the first, replicas could disagree. */
class BlockRowsTest {
    private static final Hash CLUSTER = new Hash(1, 2, 3, 4);
    private static final List<String> NAMES = List.of("", "a", "tenant", "\u00e9t\u00e9", "\ud83d\udea2",
            "x".repeat(130));
    private static final long[] NUMBERS = {0, 1, 1, 2, 127, 128, 1L << 31, WireReader.MAX_NUMBER - 2,
            WireReader.MAX_NUMBER - 1, WireReader.MAX_NUMBER};

    @Property(tries = 300, seed = "1")
    void itTakesWhatEntriesDecodeFromAndFindsTheSame(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Entry> entries = Stream.generate(() -> entry(random, random.nextInt(1, 4)))
                .limit(random.nextInt(1, 8)).toList();
        byte[] bytes = encode(entries);
        if (agree(bytes, entries.size())) {
            assertDescribes(entries, Block.of(CLUSTER, entries));
            OpenBlock open = new OpenBlock(CLUSTER);
            assertDescribes(entries, fill(open, entries));
            assertDescribes(entries.subList(0, 1), fill(open, entries.subList(0, 1)));
        }
        assertFalse(agree(bytes, entries.size() + 1));
        assertFalse(agree(bytes, entries.size() - 1));
        for (int round = 0; round < 50; round++) {
            agree(garble(bytes, random), entries.size());
        }
    }

    @Example
    void theyAgreeOnEveryChangeOfOneByteAndEveryPrefix() {
        byte[] bytes = encode(List.of(plain(2)));
        assertAgreeOnChanges(bytes);
        assertAgreeOnChanges(encode(List.of(sectioned(2, 1))));
    }

    private static void assertAgreeOnChanges(byte[] bytes) {
        int taken = 0;
        for (int at = 0; at < bytes.length; at++) {
            assertFalse(agree(Arrays.copyOf(bytes, at), 1));
            byte[] changed = bytes.clone();
            for (int value = 0; value < 256; value++) {
                changed[at] = (byte) value;
                taken += agree(changed, 1) ? 1 : 0;
            }
        }
        assertTrue(taken > bytes.length && taken < bytes.length * 256, "both outcomes occur");
    }

    @Example
    void theyAgreeAtTheLimitsOfSections() {
        assertFalse(agree(encode(List.of(sectioned(1, 1))), 1));
        assertFalse(agree(encode(List.of(sectioned(2, 0))), 1));
        assertTrue(agree(encode(List.of(sectioned(2, 1), sectioned(Limits.APPEND_STREAMS, 10), plain(1))), 3));
        assertFalse(agree(encode(List.of(sectioned(Limits.APPEND_STREAMS + 1, 1))), 1));
        assertFalse(agree(encode(List.of(sectioned(7, 143))), 1));
    }

    @Example
    void theyAgreeAtTheLimits() {
        assertFalse(agree(encode(List.of(plain(0))), 1));
        assertTrue(agree(encode(List.of(plain(1), plain(Limits.APPEND_EVENTS), plain(1))), 3));
        assertFalse(agree(encode(List.of(plain(Limits.APPEND_EVENTS + 1))), 1));
        assertTrue(agree(encode(Collections.nCopies(Block.MAX_ENTRIES, plain(1))), Block.MAX_ENTRIES));
        assertFalse(agree(encode(Collections.nCopies(Block.MAX_ENTRIES + 1, plain(1))), Block.MAX_ENTRIES + 1));
    }

    @Example
    void anOpenBlockStopsAtItsLimits() {
        OpenBlock open = new OpenBlock(CLUSTER);
        EventsBody heavy = (EventsBody) plain(Limits.APPEND_EVENTS).body();
        for (EventsBody body : List.of((EventsBody) plain(1).body(), heavy)) {
            while (open.hasRoomFor(body)) {
                open.add(0, 1, 1, Hash.ZERO, body);
            }
            assertEquals(body.equals(heavy) ? 2 : Block.MAX_ENTRIES, open.close().size());
        }
    }

    private static Block fill(OpenBlock open, List<Entry> entries) {
        for (Entry entry : entries) {
            int place = open.add(entry.shard(), entry.term(), entry.index(), entry.header().previous(),
                    (EventsBody) entry.body());
            assertEquals(entry.hash(), open.hash(place));
        }
        return open.close();
    }

    /** Returns whether both take the bytes. */
    private static boolean agree(byte[] bytes, int count) {
        List<Entry> entries = orNull(bytes, in -> Stream.generate(() -> Entry.read(CLUSTER, in)).limit(count).toList());
        Block block = orNull(new WireWriter().number(count).bytes(bytes).toBytes(), in -> Block.read(CLUSTER, in));
        boolean valid = entries != null && count >= 1 && count <= Block.MAX_ENTRIES
                && entries.stream().allMatch(entry -> entry.body() instanceof EventsBody body
                        && body.sections().get(0).unsequenced().format() == BatchFormat.V2);
        assertEquals(valid, block != null);
        if (valid) {
            assertDescribes(entries, block);
        }
        return valid;
    }

    private static <T> T orNull(byte[] bytes, Function<WireReader, T> read) {
        try {
            return WireReader.whole(bytes, read);
        } catch (MalformedException refused) {
            return null;
        }
    }

    private static void assertDescribes(List<Entry> entries, Block block) {
        assertEquals(entries.size(), block.size());
        assertTrue(block.weight() >= entries.stream().mapToInt(entry -> entry.body().weight()).sum());
        for (int i = 0; i < entries.size(); i++) {
            Entry entry = entries.get(i);
            List<EventBatch> sections = entry.body().sections();
            long[] digests = new long[3 * MerkleTree.WORDS];
            block.copyDigests(i, digests);

            assertEquals(entry.header(), new Header(block.shard(i), block.term(i), block.index(i), block.previous(i),
                    Hash.at(digests, MerkleTree.WORDS), Hash.at(digests, 2 * MerkleTree.WORDS)));
            assertEquals(List.of(entry.header().previous(), entry.hash(), entry.hash()),
                    List.of(Hash.at(digests, 0), block.hash(i), block.entry(i).hash()));
            assertEquals(List.of(sections.size(), entry.events().size()), List.of(block.sections(i), block.events(i)));
            assertEquals(entry.events(), block.entry(i).events());
            for (int section = 0; section < sections.size(); section++) {
                assertDescribes(sections.get(section), block, i, section);
            }
        }
        assertEquals(entries.stream().anyMatch(entry -> entry.body().hasFormat4Events()), block.hasFormat4Events());
    }

    private static void assertDescribes(EventBatch batch, Block block, int entry, int section) {
        UnsequencedAppend append = batch.unsequenced();
        long[] keys = new long[2 * block.events(entry, section)];
        block.copyEventKeys(entry, section, keys, 0);

        assertEquals(
                List.of(batch.firstVersion(), append.tenantId(), append.streamKey(), append.tenant(), append.stream()),
                List.of(block.firstVersion(entry, section), block.tenantId(entry), block.streamKey(entry, section),
                        block.tenant(entry), block.stream(entry, section)));
        assertEquals(List.of(append.tenant(), append.stream()),
                List.of(text(block, block.tenantAt(entry), block.tenantEnd(entry)),
                        text(block, block.streamAt(entry, section), block.streamEnd(entry, section))));
        assertEquals(append.eventKeys(), IntStream.range(0, keys.length / 2)
                .mapToObj(event -> new Id128(keys[2 * event], keys[2 * event + 1])).toList());
    }

    private static String text(Block block, int from, int to) {
        return WireReader.utf8(Arrays.copyOfRange(block.bytes(), from, to));
    }

    private static Entry sectioned(int sections, int eventsEach) {
        Event event = Event.json("id", "", "1").withOccurredAt(Instant.parse("9999-12-31T23:59:59.999999999Z"));
        return new Entry(CLUSTER, 0, 1, 1, Hash.ZERO,
                new Sections(true, Collections.nCopies(sections, new EventBatch(1, 0,
                        new UnsequencedAppend(new Id128(1, 2), "t", "s", new Id128(3, 4),
                                Collections.nCopies(eventsEach, event))))));
    }

    private static Entry plain(int events) {
        return new Entry(CLUSTER, 0, 1, 1, Hash.ZERO, new EventBatch(1, 0, new UnsequencedAppend(new Id128(1, 2),
                "t", "\u00e9", new Id128(3, 4), Collections.nCopies(events, Event.json("id", "\u20ac", "1")))));
    }

    private static Entry entry(SplittableRandom random, int count) {
        BatchFormat format = random.nextInt(16) == 0 ? BatchFormat.V1 : BatchFormat.V2;
        Id128 tenantId = Id128.random(random);
        String tenant = name(random);
        long time = number(random);
        List<EventBatch> sections = Stream.generate(() -> new EventBatch(number(random), time,
                new UnsequencedAppend(format, tenantId, tenant, name(random), events(random, format, count))))
                .limit(format == BatchFormat.V1 ? 1 : random.nextInt(1, 4)).toList();
        return new Entry(CLUSTER, random.nextInt(-1, 300), number(random), number(random),
                new Hash(random.nextLong(), 1, 2, random.nextLong()),
                sections.size() == 1 ? sections.get(0) : new Sections(random.nextBoolean(), sections));
    }

    private static List<SaltedEvent> events(SplittableRandom random, BatchFormat format, int count) {
        Id128 salt = Id128.random(random);
        return Stream.generate(() -> {
            byte[] data = new byte[random.nextInt(random.nextBoolean() ? 3 : 200)];
            random.nextBytes(data);
            return new SaltedEvent(format == BatchFormat.V1 ? salt : Id128.random(random),
                    Event.binary(name(random), name(random), data)
                            .withOccurredAt(format == BatchFormat.V1 || random.nextBoolean()
                                    ? null
                                    : Instant.ofEpochSecond(random.nextInt(), random.nextInt(1_000_000_000))));
        }).limit(count).toList();
    }

    private static String name(SplittableRandom random) {
        return NAMES.get(random.nextInt(NAMES.size()));
    }

    private static long number(SplittableRandom random) {
        return random.nextInt(4) == 0 ? NUMBERS[random.nextInt(NUMBERS.length)] : random.nextLong(1, 1000);
    }

    private static byte[] encode(List<Entry> entries) {
        WireWriter out = new WireWriter();
        entries.forEach(entry -> entry.write(out));
        return out.toBytes();
    }

    /** Puts up to two bytes of noise in the place of up to two. */
    private static byte[] garble(byte[] bytes, SplittableRandom random) {
        int at = random.nextInt(bytes.length);
        int resume = Math.min(bytes.length, at + random.nextInt(3));
        byte[] noise = new byte[random.nextInt(3)];
        random.nextBytes(noise);
        return new WireWriter().raw(bytes, 0, at).raw(noise).raw(bytes, resume, bytes.length - resume).toBytes();
    }
}
