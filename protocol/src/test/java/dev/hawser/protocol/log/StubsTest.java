package dev.hawser.protocol.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StubsTest {
    private static final Hash CLUSTER = new Hash(1, 2, 3, 4);
    private static final Id128 TENANT = new Id128(7, 8);
    private static final List<Remains> CUTS = List.of(Remains.ID_KEYS, Remains.DIGESTS, Remains.HEADER);
    private static final List<EventBatch> THREE = List.of(section(BatchFormat.V2, "a"), section(BatchFormat.V2, "gone"),
            section(BatchFormat.V2, "b"));
    private static final List<Entry> ENTRIES = Stream.<Body>of(section(BatchFormat.V1, "gone"),
            section(BatchFormat.V2, "gone"), new Sections(true, THREE), new Sections(false, THREE))
            .map(body -> new Entry(CLUSTER, 0, 1, 5, Hash.ZERO, body)).toList();

    private static EventBatch section(BatchFormat format, String stream) {
        return new EventBatch(1, 9,
                new UnsequencedAppend(
                        format, TENANT, "tenant", stream, Stream
                                .of("-secret1",
                                        "-secret2")
                                .map(end -> new SaltedEvent(new Id128(1, 1), Event.binary(stream + end, "",
                                        (stream + end).getBytes(StandardCharsets.UTF_8))))
                                .toList()));
    }

    private static Coverage leaving(Remains left) {
        return (tenant, stream, index) -> left == Remains.HEADER || stream.equals("gone") ? left : Remains.EVENTS;
    }

    private static byte[] bytes(Entry entry) {
        WireWriter out = new WireWriter();
        entry.write(out);
        return out.toBytes();
    }

    @Test
    void aStubKeepsTheHashAndTheNeighboursAndLosesTheEvents() {
        for (Entry whole : ENTRIES) {
            for (Remains left : CUTS) {
                byte[] stored = bytes(Stubs.strip(whole, leaving(left)));
                Entry read = Entry.readWithStubs(CLUSTER, new WireReader(stored));
                assertEquals(whole.position(), read.position());
                assertEquals(whole.position(), new EntryView(CLUSTER, stored, stored.length).position());
                assertFalse(new String(stored, StandardCharsets.ISO_8859_1).contains("gone-secret"));
                assertEquals(left == Remains.HEADER ? 0 : whole.events().size() - 2, read.events().size());
            }
        }
    }

    @Test
    void aStubNeedsARemovalThatLeavesNoMoreAndIsTheSameByAnyWay() {
        for (Entry whole : ENTRIES) {
            for (Remains left : CUTS) {
                Entry stub = Stubs.strip(whole, leaving(left));
                Coverage weaker = leaving(Remains.values()[CUTS.indexOf(left)]);
                assertTrue(Stubs.areCovered(stub, leaving(left)));
                assertFalse(Stubs.areCovered(stub, weaker));
                assertArrayEquals(bytes(stub), bytes(Stubs.strip(Stubs.strip(whole, weaker), leaving(left))));
            }
        }
    }

    @Test
    void noReaderOfALogOrOfAPeerTakesAStub() {
        for (Entry whole : ENTRIES.subList(1, ENTRIES.size())) {
            for (Remains left : CUTS) {
                byte[] stored = bytes(Stubs.strip(whole, leaving(left)));
                assertThrows(MalformedException.class, () -> Entry.read(CLUSTER, new WireReader(stored)));
                WireReader block = new WireReader(new WireWriter().number(1).bytes(stored).toBytes());
                assertThrows(MalformedException.class, () -> Block.read(CLUSTER, block));
            }
        }
    }
}
