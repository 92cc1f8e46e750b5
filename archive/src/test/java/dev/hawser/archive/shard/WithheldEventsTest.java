package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.Volume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stubs;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WithheldEventsTest {
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void noBaseIsMadeOfAVolumeWithAStubThatNoRemovalCovers(boolean byTenant) {
        for (Remains left : List.of(Remains.HEADER, Remains.DIGESTS, Remains.ID_KEYS)) {
            StoreException refusal = assertThrows(StoreException.class, () -> archive(byTenant, left));
            assertTrue(refusal.getMessage().endsWith("it withholds an entry's events"), refusal.getMessage());
        }
        assertEquals(1 + Run.MAX_ENTRIES, archive(byTenant, Remains.EVENTS).end().index());
    }

    /** Leaves that much of the third entry. */
    private static Base archive(boolean byTenant, Remains left) {
        SampleShard honest = new SampleShard();
        honest.archive(honest.volume(byTenant, 1, () -> honest.anyEvents(4)));
        SealedBatch whole = honest.log().run(2);
        SealedBatch cut = new SealedBatch(whole.entries().stream()
                .map(entry -> Stubs.strip(entry, (_, _, index) -> index == 3 ? left : Remains.EVENTS)).toList(),
                whole.seal());
        Volume volume = Volume.empty(byTenant, new VolumeBuffer());
        volume.add(honest.log().run(1));
        volume.add(cut);
        SampleShard liar = new SampleShard();
        liar.archive(volume);
        return liar.base;
    }
}
