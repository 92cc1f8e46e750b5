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
class BlockScannerTest {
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
    void theyAgreeAtTheLimits() {
        assertFalse(agree(encode(List.of(plain(0))), 1));
        assertTrue(agree(encode(List.of(plain(1), plain(Limits.APPEND_EVENTS), plain(1))), 3));
        assertFalse(agree(encode(List.of(plain(Limits.APPEND_EVENTS + 1))), 1));
        assertTrue(agree(encode(Collections.nCopies(Block.MAX_ENTRIES, plain(1))), Block.MAX_ENTRIES));
        assertFalse(agree(encode(Collections.nCopies(Block.MAX_ENTRIES + 1, plain(1))), Block.MAX_ENTRIES + 1));
    }

    /** Returns whether both take the bytes. */
    private static boolean agree(byte[] bytes, int count) {
        List<Entry> entries = orNull(bytes, in -> Stream.generate(() -> Entry.read(CLUSTER, in)).limit(count).toList());
        Block block = orNull(new WireWriter().number(count).bytes(bytes).toBytes(), in -> Block.read(CLUSTER, in));
        boolean valid = entries != null && count >= 1 && count <= Block.MAX_ENTRIES
                && entries.stream().allMatch(entry -> entry.body() instanceof EventBatch batch
                        && batch.unsequenced().format() == BatchFormat.V2);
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
            EventBatch batch = (EventBatch) entry.body();
            UnsequencedAppend append = batch.unsequenced();
            long[] digests = new long[3 * MerkleTree.WORDS];
            block.copyDigests(i, digests);
            long[] keys = new long[2 * block.events(i)];
            block.copyEventKeys(i, keys, 0);
            WireReader names = block.names(i);

            assertEquals(entry.header(), new Header(block.shard(i), block.term(i), block.index(i), block.previous(i),
                    Hash.at(digests, MerkleTree.WORDS), Hash.at(digests, 2 * MerkleTree.WORDS)));
            assertEquals(List.of(entry.header().previous(), entry.hash(), entry.hash()),
                    List.of(Hash.at(digests, 0), block.hash(i), block.entry(i).hash()));
            assertEquals(batch.firstVersion(), block.firstVersion(i));
            assertEquals(List.of(append.tenantId(), append.streamKey()),
                    List.of(block.tenantId(i), block.streamKey(i)));
            assertEquals(List.of(append.tenant(), append.stream()), List.of(names.string(), names.string()));
            assertEquals(append.eventKeys(), IntStream.range(0, block.events(i))
                    .mapToObj(event -> new Id128(keys[2 * event], keys[2 * event + 1])).toList());
        }
    }

    private static Entry plain(int events) {
        return new Entry(CLUSTER, 0, 1, 1, Hash.ZERO, new EventBatch(1, 0, new UnsequencedAppend(new Id128(1, 2),
                "t", "\u00e9", new Id128(3, 4), Collections.nCopies(events, Event.json("id", "\u20ac", "1")))));
    }

    private static Entry entry(SplittableRandom random, int count) {
        BatchFormat format = random.nextInt(16) == 0 ? BatchFormat.V1 : BatchFormat.V2;
        Id128 salt = Id128.random(random);
        List<SaltedEvent> salted = Stream.generate(() -> {
            byte[] data = new byte[random.nextInt(random.nextBoolean() ? 3 : 200)];
            random.nextBytes(data);
            return new SaltedEvent(format == BatchFormat.V1 ? salt : Id128.random(random),
                    Event.binary(name(random), name(random), data));
        }).limit(count).toList();
        return new Entry(CLUSTER, random.nextInt(-1, 300), number(random), number(random),
                new Hash(random.nextLong(), 1, 2, random.nextLong()), new EventBatch(number(random), number(random),
                        new UnsequencedAppend(format, Id128.random(random), name(random), name(random), salted)));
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
