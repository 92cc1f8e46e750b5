package dev.hawser.archive.shard;

import static dev.hawser.archive.shard.SampleShard.tenant;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.Shelf;
import dev.hawser.archive.pages.Spool;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.BodyPage;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.TenantLayout;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.log.Usage;
import dev.hawser.wire.WireWriter;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the layout by tenant is for, and what a signer refuses of it. */
class TenantVolumesTest {
    private final SampleShard shard = new SampleShard();

    /** Tenants 0 and 1 are large, and 2 to 5 small. */
    private Body event() {
        int tenant = shard.random.nextInt(10) > 0 ? shard.random.nextInt(2) : 2 + shard.random.nextInt(4);
        return shard.events(tenant(tenant), "s" + shard.random.nextInt(200), 1, shard.noise(2048));
    }

    private void archive(int volumes) {
        for (int volume = 0; volume < volumes; volume++) {
            shard.archive(shard.volume(true, 12, this::event));
        }
    }

    @Test
    void aScatteredStreamCostsAFewWaitsAndLittleMoreThanItsBytes() {
        archive(30);
        Id128 stream = UnsequencedAppend.streamKey(tenant(0), "s7");
        StreamHead head = StreamHead.find(shard.pages(), shard.base, stream);
        shard.waits = 0;
        shard.fetchedBytes = 0;
        ArchivedLog log = shard.log();
        log.expectVersions(stream, head, 1, head.version());
        for (long version = 1; version <= head.version(); version++) {
            assertEquals(0, log.view(log.findVersion(stream, head, version)).sectionOf("s7", version));
        }
        assertTrue(head.version() > 40 && shard.waits <= 6, shard.waits + " waits");
        assertTrue(shard.fetchedBytes <= 10 * 2048 * head.version(), shard.fetchedBytes + " bytes");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 32 << 20})
    void aTenantIsReadInLogOrderWithoutALargeNeighboursObjects(int cacheBytes) {
        archive(1);
        TenantLayout layout = shard.base.layout();
        assertEquals(Set.of(Id128.ZERO, tenant(0), tenant(1)), Set.copyOf(layout.owners()));
        shard.memory.objects()
                .remove(shard.objects.name(layout.objects().get(1 + layout.owners().indexOf(tenant(0))).object()));
        for (int tenant = 1; tenant <= 2; tenant++) {
            shard.waits = 0;
            ArchivedLog log = new ArchivedLog(SampleShard.CLUSTER, shard.base, shard.pages(), shard.pages(cacheBytes),
                    Coverage.NONE,
                    new Spool(new MemoryFiles(), () -> 0));
            for (Entry entry : shard.entries) {
                if (log.slot(entry.index()).owner() == tenant(tenant).high()) {
                    assertEquals(entry.position(), log.view(entry.index()).position());
                }
            }
            assertTrue(shard.waits <= (cacheBytes == 0 ? 20 : 8), shard.waits + " waits");
        }
    }

    @Test
    void aSpoolIsNotClearedUntilItsFilesAreDeleted() {
        archive(1);
        MemoryFiles files = new MemoryFiles();
        Spool spool = new Spool(files, () -> 0);
        PageRef bodies = shard.base.layout().objects().get(1);
        spool.seat(0, bodies).fill(shard.pages(0), List.of(bodies));
        files.failsWrites = true;
        spool.sweep();
        assertThrows(UncheckedIOException.class, spool::clear);
        assertTrue(files.bytes() > 0);
        files.failsWrites = false;
        spool.clear();
        assertEquals(0, files.bytes());
    }

    @Test
    void filtersThatOutgrowTheCacheDoNotDriveOutThePagesAboveThem() {
        for (int volume = 0; volume < 7; volume++) {
            shard.archive(shard.volume(true, 12,
                    () -> shard.events(tenant(0), "s" + shard.random.nextInt(50), 40, new byte[1])));
        }
        List<PageRef> read = new ArrayList<>();
        PageReader store = shard.pages();
        PageReader index = new PageReader(SampleShard.SHARD, store.source(), new PageCache(40 << 10),
                new Shelf(page -> {
                    read.add(page);
                    return store.bytes(page);
                }, (_, _) -> {}));
        ArchivedLog log = new ArchivedLog(SampleShard.CLUSTER, shard.base, index, store);
        for (int id = 0; id < 1000; id++) {
            Id128 stream = UnsequencedAppend.streamKey(tenant(0), "s" + shard.random.nextInt(50));
            assertEquals(0, log.findEvent(stream, StreamHead.find(store, shard.base, stream),
                    List.of(Id128.random(shard.random)), shard.entries.size()));
        }
        assertEquals(7, shard.base.index().size());
        assertTrue(read.size() <= 7 * 1000, read.size() + " reads");
    }

    @Test
    void aSkipPassesNoSoughtEventAndStopsWithinASpanOfOne() {
        for (int volume = 0; volume < 40; volume++) {
            Id128 rare = tenant(volume % 13 == 3 ? 1 : 0);
            shard.archive(shard.volume(true, 12,
                    () -> shard.events(shard.random.nextInt(99) == 0 ? rare : tenant(0), "s", 1, new byte[1])));
        }
        ArchivedLog log = shard.log();
        PageReader heads = shard.pages();
        for (int trial = 0; trial < 500; trial++) {
            long since = shard.random.nextInt(shard.entries.size());
            Id128 tenant = trial % 4 == 3 ? null : tenant(trial % 4);
            Sought sought = trial % 3 == 0 ? Sought.atAnyTime(tenant) : new Sought(tenant, since, since + 5000);
            int from = 1 + shard.random.nextInt(shard.entries.size());
            // A row cannot say where in its span the event is.
            long[] indexes = shard.entries.stream()
                    .filter(entry -> entry.body() instanceof EventBatch batch
                            && (tenant == null || batch.owner().equals(tenant))
                            && sought.mayLieIn(batch.timeMillis(), batch.timeMillis()))
                    .mapToLong(Entry::index).toArray();
            long to = log.skipTo(heads, sought, from);
            assertTrue(to >= from && LongStream.of(indexes).noneMatch(index -> index >= from && index < to),
                    sought + " passes one");
            assertTrue(
                    to == Long.MAX_VALUE || LongStream.of(indexes)
                            .anyMatch(index -> Math.abs(index - to) < 1 << Keys.SHORT_SPAN_BITS),
                    sought + " stops early");
        }
    }

    @Test
    void noRowGivesAwayWhenAnEventOccurred() {
        long born = Instant.parse("1984-03-07T05:43:21.987Z").toEpochMilli();
        long appended = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
        shard.archive(shard.volume(true, 1, () -> new EventBatch(1, appended,
                new UnsequencedAppend(tenant(0), "tenant", "s" + shard.random.nextLong(), Id128.ZERO,
                        List.of(Event.binary("e", "", new byte[1]).withOccurredAt(Instant.ofEpochMilli(born)))))));
        LongUnaryOperator until = last -> shard.log().skipTo(shard.pages(), new Sought(tenant(0), 0, last), 1);
        assertTrue(until.applyAsLong(born) <= shard.entries.size());
        assertEquals(until.applyAsLong(born), until.applyAsLong(born - 1));
    }

    @Test
    void theHeadsAloneSayWhereATenantBeginsAndWhatItUses() {
        archive(1);
        long first = shard.entries.size() + 2L;
        shard.archive(shard.volume(true, 1, () -> shard.events(tenant(8), "s", 2, new byte[5])));
        shard.archive(shard.volume(true, 1,
                () -> shard.events(tenant(8), Limits.RESERVED_PREFIX + "position/p", 1, new byte[5])));
        Set<String> kept = shard.base.kept().stream().map(object -> shard.objects.name(object.object()))
                .collect(Collectors.toSet());
        shard.store.hide(name -> !kept.contains(name));
        assertEquals(first, shard.log().skipTo(shard.pages(), Sought.atAnyTime(tenant(8)), 1));
        assertEquals(Long.MAX_VALUE, shard.log().skipTo(shard.pages(), Sought.atAnyTime(tenant(9)), 1));
        assertEquals(new Usage(130, 650), shard.log().usage(shard.pages(), tenant(8)));
    }

    /** Deleting the tenant that is named would lose the other's events. */
    @Test
    void anObjectMayNotBeCalledAnotherTenants() {
        StoredVolume honest = shard.volume(true, 12, this::event).upload(shard.objects, 1);
        assertRefused("among another tenant's",
                new StoredVolume(1, honest.bytes(), honest.objects(), List.of(Id128.ZERO, tenant(0), tenant(0))));
    }

    @Test
    void noEntryOfTheChainMayBeLeftOut() {
        StoredVolume honest = shard.volume(true, 12, this::event).upload(shard.objects, 1);
        assertRefused("lacks entries",
                new StoredVolume(1, honest.bytes(), honest.objects().subList(0, 3), honest.owners().subList(0, 2)));
    }

    @Test
    void noVolumeMayUnpackToFarMoreThanAFullOne() {
        byte[] zeros = new byte[15_000];
        assertRefused("holds so much",
                shard.volume(true, 100, () -> shard.events(tenant(0), "s", 1, zeros)).upload(shard.objects, 1));
    }

    /** Erasing it would leave the second copy. */
    @Test
    void noEntryMayLieTwice() {
        assertRefusedAfter("an entry too many", bodies -> new WireWriter().raw(bodies).raw(bodies).toBytes());
    }

    @Test
    void noBodyMayDifferFromTheChain() {
        assertRefusedAfter("not that of its chain", bodies -> {
            bodies[1000] ^= 1;
            return bodies;
        });
    }

    /** The leader changes its first object of bodies, and names the new bytes. */
    private void assertRefusedAfter(String reason, UnaryOperator<byte[]> change) {
        StoredVolume honest = shard.volume(true, 1, this::event).upload(shard.objects, 1);
        ObjectId id = new ObjectId(1, 1);
        byte[] bodies = shard.memory.objects().compute(shard.objects.name(id), (_, bytes) -> change.apply(bytes));
        assertRefused(reason, new StoredVolume(1, honest.bytes(),
                List.of(honest.objects().getFirst(),
                        new PageRef(id, 0, bodies.length,
                                BodyPage.digestOfObject(BodyPage.pagesOf(id, bodies, 0, bodies.length)))),
                honest.owners()));
    }

    private void assertRefused(String reason, StoredVolume volume) {
        String message = assertThrows(StoreException.class, () -> shard.build(volume)).getMessage();
        assertTrue(message.contains(reason), message);
    }
}
