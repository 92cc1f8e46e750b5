package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.node.config.SetAsideFolder;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetAsideTest {
    private static final Id128 TENANT = new Id128(1, 2);

    @TempDir
    Path data;

    @Test
    void aRemovedEventIsLeftOutAndItsRemovalIsListed() throws IOException {
        Removal erasure = Removal.ofStream(TENANT, "acme", "user-1", "someone");
        String place = SetAside.write(data, "shard-0-ab",
                Stream.of(event("user-1"), event("user-2"), new RulingEntry(erasure, 0, 0, List.of()))
                        .map(body -> new Entry(Hash.ZERO, 0, 1, 1, Hash.ZERO, body)),
                (tenant, stream, index) -> erasure.covers(tenant, stream, index) ? Remains.DIGESTS : Remains.EVENTS);

        List<String> lines = Files.readAllLines(SetAsideFolder.byShard(data).get(0));
        assertEquals(1, lines.size());
        assertTrue(lines.getFirst().contains("user-2"));
        Path list = SetAsideFolder.in(data).resolve("removals-0-ab.txt");
        assertEquals(List.of("erased: stream user-1 of tenant acme"), Files.readAllLines(list));
        assertTrue(place.contains(list.toString()));
    }

    @Test
    void aShorterFileOfTheSameNameReplacesNoEarlierOne() throws IOException {
        String first = write("user-1", "user-2");
        assertEquals(first, write("user-1", "user-2"));
        assertNotEquals(first, write("user-2"));
        assertEquals(2, Files.readAllLines(Path.of(first)).size());
    }

    private String write(String... streams) throws IOException {
        return SetAside.write(data, "tenants-shard-0-ab",
                Stream.of(streams).map(stream -> new Entry(Hash.ZERO, 0, 1, 1, Hash.ZERO, event(stream))),
                (_, _, _) -> Remains.EVENTS);
    }

    private static Body event(String stream) {
        return new EventBatch(1, 0,
                new UnsequencedAppend(TENANT, "acme", stream, Id128.ZERO, List.of(Event.json("e", "", "1"))));
    }
}
