package dev.hawser.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.Event;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.storage.log.Log;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResidentPartsTest {
    private final Disk disk = new SimulatedDisk(1).mount();
    private final Index index = new Index(7, StoreSettings.TINY);
    private final List<Id128> streams = new ArrayList<>();

    /** As for a thread that is paused in the middle of a lookup. */
    @Test
    void anOldViewStaysRightAfterItsCopiesRoomHasBeenUsedAgain() throws IOException {
        IndexFiles files = new IndexFiles(disk, new DiskState(disk, 1 << 14, () -> {}), index, 7, StoreSettings.TINY);
        addStreams(files, 64);
        IndexView old = index.view();
        addStreams(files, 1024);

        for (int n = 0; n < 64; n++) {
            Id128 key = streams.get(n);
            assertEquals(new Store.Head(1, n + 1),
                    old.head(new Keys(7, -1).first(1, key.high(), key.low()), key.low(), 0, true));
        }
    }

    private void addStreams(IndexFiles files, int count) throws IOException {
        for (int n = 1; n <= count; n++) {
            UnsequencedAppend append = new UnsequencedAppend(Id128.ZERO, "t", "s" + streams.size(), Id128.ZERO,
                    List.of(Event.binary("e", "", new byte[0])));
            streams.add(append.streamKey());
            Entry entry = new Entry(Hash.ZERO, 0, 1, streams.size(), Hash.ZERO, new EventBatch(1, 0, append));
            index.add(1, BatchSummary.of(List.of(entry), new Log.Place(1, 1), new int[1]));
            if (n % 16 == 0) {
                Memtable full = index.freeze(null);
                for (boolean done = false; !done;) {
                    done = files.stepWrite(full);
                }
                while (files.planMerges(new LiveRows(0, Backlog.NONE))) {
                    files.stepMerge();
                }
            }
        }
    }
}
