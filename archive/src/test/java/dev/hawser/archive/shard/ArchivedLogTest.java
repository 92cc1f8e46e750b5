package dev.hawser.archive.shard;

import static dev.hawser.archive.shard.SampleShard.tenant;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.Volume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.log.Usage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Volumes of both layouts and their bases against a plain model, in a store that fails and lies. */
class ArchivedLogTest {
    private final SampleShard shard = new SampleShard();

    private Volume volume(boolean byTenant, int runs, int streams) {
        return shard.volume(byTenant, runs, () -> shard.anyEvents(streams));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 70})
    void everyEntryVersionAndIdIsFoundAfterManyMerges(int inLogOrder) {
        for (int volume = 0; volume < 70; volume++) {
            shard.archive(volume(volume >= inLogOrder, volume % 9 == 4 ? 0 : 1 + shard.random.nextInt(12), 700));
        }
        Base last = shard.base;
        assertTrue(last.index().size() < 20 && last.index().getFirst().height() >= 2, "the tables were not merged");
        ArchivedLog log = shard.log();
        PageReader pages = shard.pages();
        for (Entry entry : shard.entries) {
            assertEquals(new ArchivedLog.Slot(entry.position(), entry.body().owner().high()), log.slot(entry.index()));
            assertEquals(entry.position(), log.view(entry.index()).position());
            for (EventBatch batch : entry.body().sections()) {
                Id128 stream = batch.unsequenced().streamKey();
                StreamHead head = StreamHead.find(pages, last, stream);
                assertEquals(shard.versions.get(stream), head.version());
                assertEquals(head.index(), StreamHead.newest(pages, last, stream).index());
                assertEquals(entry.index(), log.findVersion(stream, head, batch.firstVersion()));
                assertEquals(0, log.findVersion(stream, head, head.version() + 1));
                assertTrue(batch.unsequenced().eventIds().stream().allMatch(head::mayHave));
                Id128 unknown = Id128.random(shard.random);
                assertEquals(entry.index(),
                        log.findEvent(stream, head, List.of(unknown, batch.unsequenced().eventKeys().getLast()),
                                last.end().index()));
                assertEquals(0, log.findEvent(stream, head, List.of(unknown), last.end().index()));
            }
        }
        for (long next = 1; next <= last.end().index(); next = log.run(next).end().index() + 1) {
            SealedBatch run = log.run(next);
            assertTrue(run.isChain() && run.firstIndex() == next);
            assertEquals(log.slot(run.end().index()).position(), run.end());
        }
        assertNull(StreamHead.find(pages, last, Id128.random(shard.random)));
        List<UnsequencedAppend> own = shard.entries.stream().filter(entry -> entry.body().owner().equals(tenant(1)))
                .flatMap(entry -> entry.body().sections().stream()).map(EventBatch::unsequenced).toList();
        assertEquals(
                own.stream().map(UnsequencedAppend::stream).distinct().sorted()
                        .filter(name -> name.compareTo("s5") >= 0).limit(100).toList(),
                StreamHead.names(pages, last, tenant(1), "s5".getBytes(StandardCharsets.UTF_8), 100));
        assertEquals(List.of(), StreamHead.names(pages, last, new Id128(77, 77), new byte[0], 5));
        assertEquals(own.stream().flatMap(append -> append.events().stream()).map(event -> new Usage(1, event.size()))
                .reduce(Usage.NONE, Usage::plus), log.usage(pages, tenant(1)));

        List<Base> checked = new ArrayList<>();
        ArchiveAudit.verify(shard.objects, last.digest(), (_, _) -> true, checked::add);
        assertEquals(70, checked.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expectedVersionsAreFoundAcrossBothLayouts(boolean backward) {
        for (int volume = 0; volume < 20; volume++) {
            shard.archive(volume(volume >= 8, 4, 10));
        }
        Id128 stream = UnsequencedAppend.streamKey(tenant(0), "s4");
        StreamHead head = StreamHead.find(shard.pages(), shard.base, stream);
        ArchivedLog log = shard.log();
        log.expectVersions(stream, head, backward ? head.version() - 20 : 20, backward ? 20 : head.version() - 20);
        for (long step = 1; step <= head.version(); step++) {
            long version = backward ? head.version() + 1 - step : step;
            assertTrue(log.view(log.findVersion(stream, head, version)).sectionOf("s4", version) >= 0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoreThatLiesNeverChangesAnAnswer(boolean byTenant) {
        for (int volume = 0; volume < 10; volume++) {
            shard.archive(volume(byTenant, 3, 7));
        }
        shard.store.set(Fault.BAD_READ, 0.2).set(Fault.MISSING, 0.05);
        int failed = 0;
        for (Entry entry : shard.entries) {
            try {
                ArchivedLog log = shard.log();
                log.view(Math.max(1, entry.index() - 1));
                assertEquals(entry.position(), log.entry(entry.index()).position());
                for (EventBatch batch : entry.body().sections()) {
                    Id128 stream = batch.unsequenced().streamKey();
                    assertEquals(entry.index(),
                            log.findEvent(stream, StreamHead.find(shard.pages(), shard.base, stream),
                                    batch.unsequenced().eventKeys(), shard.entries.size()));
                }
            } catch (StoreException refused) {
                failed++;
            }
        }
        assertTrue(failed > 0 && failed < shard.entries.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeToAnyObjectIsFound(boolean byTenant) {
        for (int volume = 0; volume < 4; volume++) {
            shard.archive(volume(byTenant, 2, 20));
        }
        Hash newest = shard.base.digest();
        readBack(newest);
        for (byte[] object : shard.memory.objects().values()) {
            for (int trial = 0; trial < 10; trial++) {
                int at = shard.random.nextInt(object.length);
                object[at] ^= 1;
                assertThrows(StoreException.class,
                        () -> ArchiveAudit.verify(shard.objects, newest, (_, _) -> true, _ -> {}));
                assertThrows(StoreException.class, () -> readBack(newest));
                object[at] ^= 1;
            }
        }
    }

    private void readBack(Hash newest) {
        ReadBack all = new ReadBack(shard.objects, newest, 0, Long.MAX_VALUE, newest, new VolumeBuffer());
        for (boolean done = false; !done;) {
            done = all.step();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUploadThatWasLostGivesNoBase(boolean byTenant) {
        Volume volume = volume(byTenant, 2, 20);
        shard.store.set(Fault.LOST_WRITE, 1);
        assertEquals(StoreException.Kind.MISSING,
                assertThrows(StoreException.class, () -> shard.archive(volume)).kind());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVolumeMustFollowItsBase(boolean byTenant) {
        shard.archive(volume(byTenant, 2, 20));
        volume(byTenant, 1, 20);
        Volume afterAGap = volume(byTenant, 1, 20);
        assertEquals(StoreException.Kind.WRONG,
                assertThrows(StoreException.class, () -> shard.archive(afterAGap)).kind());
    }

    @Test
    void noVolumeInLogOrderFollowsOneByTenant() {
        shard.archive(volume(true, 1, 20));
        assertThrows(StoreException.class, () -> shard.archive(volume(false, 1, 20)));
    }
}
