package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.BatchFormat;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SaltedEvent;
import dev.hawser.protocol.log.Sections;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pages are made from views, so a view must show and check exactly what a decoded entry does. */
class EntryViewTest {
    static Stream<Entry> entries() {
        Event plain = Event.json("é", "type", "[1]");
        return Stream.of(batch(BatchFormat.V1, plain), batch(BatchFormat.V2, plain.withMetadata("{}")),
                new Entry(Batches.CLUSTER, 0, 2, 7, Batches.CLUSTER, new Sections(true,
                        List.of((EventBatch) batch(BatchFormat.V2,
                                plain.withOccurredAt(Instant.parse("0000-01-01T00:00:00.5Z"))).body(),
                                new EventBatch(2, 1234,
                                        new UnsequencedAppend(new Id128(1, 2), "t", "other", new Id128(5, 6),
                                                List.of(plain)))))),
                Batches.control(0, 1, Batches.origin(0)).first());
    }

    @ParameterizedTest
    @MethodSource("entries")
    void aViewAgreesWithTheEntry(Entry entry) {
        WireWriter out = encode(entry);
        EntryView view = new EntryView(Batches.CLUSTER, out.array(), out.size());
        assertEquals(entry.position(), view.position());
        assertEquals(entry.body().owner(), view.tenantId());
        assertEquals(entry.events(),
                IntStream.range(0, view.sections()).boxed().flatMap(section -> LongStream.range(0, 10)
                        .filter(version -> view.sectionOf(view.stream(section), version) == section)
                        .mapToObj(version -> view.stored(section, version))).toList());
    }

    /** A retry asks for each id of an entry in turn. */
    @Test
    void idsAreHashedOnlyOnce() {
        Entry entry = batch(BatchFormat.V2, Event.json("id", "type", "[1]"));
        List<Id128> keys = ((EventBatch) entry.body()).unsequenced().eventKeys();
        byte[] bytes = encode(entry).toBytes();
        EntryView view = new EntryView(Batches.CLUSTER, bytes, bytes.length);
        assertTrue(view.hasEvent(keys.getFirst()));

        Arrays.fill(bytes, (byte) 0);
        assertTrue(keys.stream().allMatch(view::hasEvent));
    }

    @ParameterizedTest
    @MethodSource("entries")
    void noBitCanChangeUnnoticed(Entry entry) {
        byte[] bytes = encode(entry).toBytes();
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            byte[] changed = bytes.clone();
            changed[bit / 8] ^= (byte) (1 << bit % 8);
            try {
                assertNotEquals(entry.position(), new EntryView(Batches.CLUSTER, changed, changed.length).position());
            } catch (MalformedException noticed) {
                // As good as another hash.
            }
        }
    }

    @ParameterizedTest
    @MethodSource("entries")
    void whatABufferHoldsPastTheEntryIsNeverRead(Entry entry) {
        byte[] bytes = encode(entry).toBytes();
        assertThrows(MalformedException.class, () -> new EntryView(Batches.CLUSTER, bytes, bytes.length - 1));
    }

    private static Entry batch(BatchFormat format, Event second) {
        Id128 salt = new Id128(3, 4);
        return new Entry(Batches.CLUSTER, 0, 2, 7, Batches.CLUSTER,
                new EventBatch(5, 1234, new UnsequencedAppend(format, new Id128(1, 2), "t", "s", List.of(
                        new SaltedEvent(salt, Event.binary("a", "", new byte[20])), new SaltedEvent(salt, second)))));
    }

    private static WireWriter encode(Entry entry) {
        WireWriter out = new WireWriter();
        entry.write(out);
        return out;
    }
}
