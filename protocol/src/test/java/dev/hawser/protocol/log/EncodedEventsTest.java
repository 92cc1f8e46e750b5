package dev.hawser.protocol.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.EncodedEvents;
import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodedEventsTest {
    private static final String TENANT = "café";

    private static List<Event> events(int count) {
        return IntStream.range(0, count).mapToObj(i -> Event.binary("é" + i, "t".repeat(i % 3), new byte[i])
                .withMetadata(i % 2 == 0 ? null : "{}").withOccurredAt(i % 3 == 1 ? Instant.ofEpochMilli(i) : null))
                .toList();
    }

    private static byte[] bytes(Consumer<WireWriter> write) {
        WireWriter out = new WireWriter();
        write.accept(out);
        return out.toBytes();
    }

    private static UnsequencedAppend store(StreamAppend append, long seed) {
        return new UnsequencedAppend(new Id128(1, 2), TENANT, append.stream(), new Id128(seed, 4), append.events());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 127, 128})
    void aRequestIsStoredInTheArrayThatItWasReadIntoAsItsEventsWouldBe(int count) {
        StreamAppend sent = new StreamAppend("ü".repeat(count), 300, events(count));
        for (Request request : List.of(new Request.Append("k", TENANT, sent.stream(), 300, sent.events()),
                new Request.Batch("k", TENANT, List.of(sent, sent)), new Request.Atomic("k", TENANT, List.of(sent)))) {
            StreamAppend read = ((Request.Write) WireReader.whole(bytes(request::write), Request::read)).appends()
                    .get(0);
            UnsequencedAppend first = store(read, 3);
            EncodedEvents encoded = (EncodedEvents) read.events();
            assertNull(encoded.take(encoded.saltAt(0)), "the array was not used");
            UnsequencedAppend second = store(read, 5);

            assertArrayEquals(bytes(store(sent, 3)::write), bytes(first::write));
            assertArrayEquals(bytes(store(sent, 5)::write), bytes(second::write));
            assertEquals(sent, read);
        }
    }

    @Test
    void anAlteredRequestIsRefusedOrDecodesToItsOwnBytes() {
        byte[] sound = bytes(new Request.Batch("k", TENANT, List.of(new StreamAppend("s", events(3))))::write);
        int taken = 0;
        for (int change = 256; change < 256 * sound.length; change++) {
            byte[] altered = sound.clone();
            altered[change / 256] = (byte) change;
            Request read;
            try {
                read = WireReader.whole(altered, Request::read);
            } catch (MalformedException refused) {
                continue;
            }
            assertArrayEquals(altered, bytes(read::write));
            taken++;
        }
        assertTrue(taken > 1000);
    }
}
