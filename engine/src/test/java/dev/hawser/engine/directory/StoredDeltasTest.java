package dev.hawser.engine.directory;

import static dev.hawser.engine.Fakes.fake;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.Event;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Platform;
import dev.hawser.engine.loop.Settings;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StoredDeltasTest {
    private StoredDeltas deltas;

    /** The archive's threads read every delta that they find, while the loop adds more. */
    @Test
    void noDeltaIsFoundBeforeTheStoreHasIt() {
        List<Set<Long>> foundWhileAdding = new ArrayList<>();
        Store store = fake(Store.class, (_, method, _) -> {
            if (method.getName().equals("addDirectoryRecord")) {
                foundWhileAdding.add(Set.copyOf(deltas.ends()));
            }
            return 0;
        });
        Loop loop = new Loop(Settings.of(1, 600, 0, 64 << 20, 1), fake(Platform.class, (_, _, _) -> 0L), null, store);
        deltas = new StoredDeltas(loop, new NoteRepairs(loop, null, null));
        Entry entry = new Entry(Hash.ZERO, Shards.DIRECTORY, 1, 1, Hash.ZERO, new EventBatch(1, 1,
                new UnsequencedAppend(Id128.ZERO, "", "directory", Id128.ZERO, List.of(Event.json("1", "", "1")))));

        deltas.add(new Delta(List.of(entry),
                new Checkpoint(new CheckpointBody(Shards.DIRECTORY, entry.position(), 0), List.of())));
        assertEquals(List.of(Set.of()), foundWhileAdding);
        assertEquals(Set.of(1L), deltas.ends());
    }
}
