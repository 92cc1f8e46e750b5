package dev.hawser.archive.shard;

import static dev.hawser.archive.shard.SampleShard.CLUSTER;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.pages.Edition;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.purge.LastLook;
import dev.hawser.archive.purge.PurgeMarks;
import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.PurgedPage;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.archive.volume.Volume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Sections;
import dev.hawser.protocol.log.Stubs;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.testkit.KnownBug;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardPurgeTest {
    private final RemovingShard removing = new RemovingShard();
    private final SampleShard shard = removing.shard;

    @Test
    void eachScopeLeavesBothLayoutsAndAReaderFollowsEachPurge() {
        PageReader warm = shard.pages();
        for (Runnable removal : List.<Runnable>of(() -> removing.expire(1, "s1", 100), () -> removing.erase(0, "s3"),
                () -> removing.expire(1, "s1", 230),
                () -> removing.erase(1, "s10"), () -> removing.delete(2), () -> removing.delete(1))) {
            removal.run();
            assertNotEquals(Set.of(), removing.leftOver());
            assertNull(removing.purge().damage());
            removing.assertPurged();
            removing.assertTheRestReads(new ArchivedLog(CLUSTER, shard.base, warm, warm));
            removing.assertTheRestReads(new ArchivedLog(CLUSTER, shard.base, warm, shard.pages(0)));
            assertNull(LastLook.objection(shard.objects, removing.gone));
        }
        assertEquals(0, removing.purge().rewritten());
    }

    /** It fetches them one after another, which takes long once a shard has tens of thousands of volumes. */
    @Test
    void aPurgeFetchesNoBaseFromBeforeTheLastIfNothingHasBeenRemovedSince() {
        String old = shard.objects.baseName(shard.base.digest());
        removing.removeOfEachScope();
        removing.purge();
        AtomicInteger fetches = new AtomicInteger();
        assertEquals(0, removing.prepareWatching("get|open", call -> fetches.addAndGet(call.endsWith(old) ? 1 : 0))
                .apply(false).rewritten());
        KnownBug.shows("fetches of an old base", () -> assertEquals(0, fetches.get(), "fetches of an old base"));
    }

    @Test
    void anExpiredIdIsStillFoundAndANeighbourKeepsItsGreatestIdAndItsObjects() {
        Base large = shard.base;
        Id128 neighbour = UnsequencedAppend.streamKey(SampleShard.tenant(1), "s2");
        byte[] greatest = StreamHead.find(shard.pages(), large, neighbour).greatestId();
        removing.expire(1, "s1", large.end().index());
        removing.purge();

        assertArrayEquals(greatest, StreamHead.find(shard.pages(), shard.base, neighbour).greatestId());
        for (int tenant = 0; tenant < 3; tenant++) {
            int number = 1 + large.layout().owners().indexOf(SampleShard.tenant(tenant));
            assertNotEquals(0, number);
            assertEquals(tenant != 1,
                    removing.stored.containsKey(shard.objects.name(new ObjectId(large.attempt(), number))));
        }
        ArchivedLog log = shard.log();
        for (Entry entry : shard.entries) {
            for (EventBatch section : entry.body().sections()) {
                UnsequencedAppend append = section.unsequenced();
                StreamHead head = StreamHead.find(shard.pages(), shard.base, append.streamKey());
                assertTrue(append.eventIds().stream().allMatch(head::mayHave));
                assertEquals(entry.index(),
                        log.findEvent(append.streamKey(), head, append.eventKeys(), large.end().index()));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itCanBeStoppedBeforeAnyChange(boolean isUpgraded) {
        forEachChange(isUpgraded, _ -> {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "stopped");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherThatKnowsMoreCanOvertakeItBeforeAnyChange(boolean isUpgraded) {
        forEachChange(isUpgraded, other -> {
            other.erase(0, "s4");
            other.purge();
            other.assertPurged();
        });
    }

    @Test
    void oneThatIsOvertakenDuringAnUploadBringsNothingBack() {
        removing.erase(0, "s3");
        AtomicInteger overtaken = new AtomicInteger();
        Function<Boolean, RemovingShard.Result> slow = removing.prepare(change -> {
            if (change.matches("put purged/3/\\w+-\\d+/\\w+") && overtaken.incrementAndGet() == 2) {
                removing.delete(2);
                removing.purge();
                removing.assertPurged();
            }
        });
        assertThrows(StoreException.class, () -> slow.apply(false));
        removing.assertPurged();
    }

    @Test
    void eachExpiredIdOfABatchWithSeveralAppendsToOneStreamIsFound() {
        shard.archive(shard.volume(true, 1, () -> batchOf(shard, 1, 2, 1)));
        Entry last = shard.entries.getLast();
        removing.expire(0, "old", last.index());
        removing.purge();
        for (EventBatch section : last.body().sections()) {
            section.unsequenced().eventKeys().forEach(key -> assertEquals(last.index(), find(shard, key)));
        }
    }

    /** Appends of so many events to one stream. */
    private static Body batchOf(SampleShard shard, int... counts) {
        return new Sections(false, IntStream.of(counts)
                .mapToObj(count -> shard.events(SampleShard.tenant(0), "old", count, new byte[1])).toList());
    }

    private static long find(SampleShard shard, Id128 key) {
        Id128 stream = UnsequencedAppend.streamKey(SampleShard.tenant(0), "old");
        return shard.log().findEvent(stream, StreamHead.find(shard.pages(), shard.base, stream), List.of(key),
                shard.entries.size());
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void aStubWhoseKeysAreSwappedIsRefused(boolean isOfFifthLevel, boolean acrossAppends) {
        RemovingShard removing = new RemovingShard(isOfFifthLevel);
        SampleShard shard = removing.shard;
        shard.archive(shard.volume(true, 1,
                () -> acrossAppends
                        ? batchOf(shard, 1, 1)
                        : shard.events(SampleShard.tenant(0), "old", 2, new byte[1])));
        Base base = shard.base;
        Entry last = shard.entries.getLast();
        removing.expire(0, "old", last.index());
        removing.purge();

        Coverage expired = (_, _, _) -> Remains.ID_KEYS;
        WireWriter stub = new WireWriter();
        Stubs.strip(last, expired).write(stub);
        List<Id128> ids = last.body().sections().stream().flatMap(section -> section.unsequenced().eventKeys().stream())
                .toList();
        List<String> keys = ids.stream()
                .map(key -> HexFormat.of().formatHex(key.write(new WireWriter()).toBytes())).toList();
        Entry swapped = Entry.readWithStubs(CLUSTER, new WireReader(HexFormat.of().parseHex(HexFormat.of()
                .formatHex(stub.toBytes()).replaceFirst("(" + keys.get(0) + ")(.*)(" + keys.get(1) + ")", "$3$2$1"))));
        ObjectId edition = shard.objects.editions(new ObjectId(base.attempt(), 1)).getFirst();
        SortedMap<Integer, byte[]> forged = new TreeMap<>();
        new VolumeContents(
                shard.objects, base, ArchiveAudit.firstAfter(ArchiveAudit.before(shard.objects, base)),
                base.end().index(),
                (_, _) -> true)
                .read(edition, expired).forEach(page -> forged.put(page.offset(),
                        new PurgedPage(page.content().entries().stream()
                                .map(entry -> entry.index() == last.index() ? swapped : entry).toList(), null)
                                .stripped(expired)));
        shard.memory.put(shard.objects.name(edition.inEdition(edition.edition() + 1)), Edition.of(forged));

        Runnable check = () -> ids.forEach(key -> assertThrows(StoreException.class, () -> find(shard, key)));
        if (isOfFifthLevel) {
            check.run();
        } else {
            KnownBug.shows("nothing was thrown", check::run);
        }
    }

    private static void forEachChange(boolean isUpgraded, Consumer<RemovingShard> interruption) {
        for (int step = 0;; step++) {
            RemovingShard each = new RemovingShard(!isUpgraded);
            each.erase(1, "s5");
            each.purge();
            each.shard.recipe = new Recipe(false, true);
            each.removeOfEachScope();
            AtomicInteger left = new AtomicInteger(step);
            try {
                RemovingShard.Result outcome = each.prepare(_ -> {
                    if (left.getAndDecrement() == 0) {
                        interruption.accept(each);
                    }
                }).apply(false);
                assertNull(outcome.damage());
                assertEquals(Set.of(), each.leftOver(), "at step " + step);
            } catch (StoreException stopped) {
                assertTrue(stopped.getMessage().matches("stopped|.*overtaken.*"), stopped::getMessage);
                if (!stopped.getMessage().equals("stopped")) {
                    assertEquals(Set.of(), each.leftOver(), "at step " + step);
                }
            }
            each.assertTheRestReads(each.shard.log());
            each.audit();
            each.purge();
            each.assertPurged();
            if (left.get() >= 0) {
                assertTrue(step > 15, "steps: " + step);
                return;
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsDeletedForAnEditionThatTheStoreLosesOrSpoils(boolean loses) {
        removing.removeOfEachScope();
        ObjectStore bad = new ObjectStore() {
            @Override
            public void put(String name, Content content) {
                shard.memory.put(name, content);
                if (content.size() == 0) {
                    return;
                }
                byte[] bytes = loses ? removing.stored.remove(name) : removing.stored.get(name);
                bytes[bytes.length - 1] ^= 1;
            }

            @Override
            public byte[] get(String name, long offset, int length) {
                return shard.memory.get(name, offset, length);
            }

            @Override
            public InputStream open(String name, long offset) {
                return shard.memory.open(name, offset);
            }

            @Override
            public List<ObjectStore.Item> list(String folder, String after) {
                return shard.memory.list(folder, after);
            }
        };
        assertNotNull(removing.prepare(bad, shard.memory).apply(false).damage());
        removing.assertTheRestReads(shard.log());

        removing.purge();
        removing.assertPurged();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void anEditionThatWithholdsOrSwapsEventsIsRefused(boolean byTenant, boolean swaps) {
        Base base = ArchiveAudit.before(shard.objects, shard.base);
        base = byTenant ? base : ArchiveAudit.before(shard.objects, base);
        VolumeContents contents = new VolumeContents(shard.objects, base,
                ArchiveAudit.firstAfter(ArchiveAudit.before(shard.objects, base)), base.end().index(), (_, _) -> true);
        ObjectId original = contents.originals().getFirst();
        long victim = base.end().index();
        SortedMap<Integer, byte[]> forged = new TreeMap<>();
        contents.read(original, Coverage.NONE).forEach(page -> forged.put(page.offset(), new PurgedPage(
                page.content().entries().stream()
                        .map(entry -> swaps && entry.index() == victim
                                ? new Entry(CLUSTER, entry.shard(), 1, victim, entry.header().previous(),
                                        shard.entries.get(5).body())
                                : entry)
                        .toList(),
                page.content().seal())
                .stripped((_, _, index) -> !swaps && index == victim ? Remains.DIGESTS : Remains.EVENTS)));
        shard.memory.put(shard.objects.name(original.inEdition(1)), Edition.of(forged));
        removing.erase(0, "unused");
        removing.purge();
        removing.assertTheRestReads(shard.log());

        removing.stored.remove(shard.objects.name(original));
        removing.stored.keySet().removeIf(name -> name.startsWith(shard.objects.editionsFolder(original)));
        shard.memory.put(shard.objects.name(original.inEdition(1)), Edition.of(forged));
        assertEquals(StoreException.Kind.WRONG,
                assertThrows(StoreException.class, () -> shard.log().entry(victim)).kind());
        assertThrows(StoreException.class, removing::audit);
    }

    @Test
    void aReadBackTakesEditionsOnlyUnderABaseThatKnowsTheRemovals() {
        Hash early = shard.base.digest();
        removing.removeOfEachScope();
        removing.purge();

        readBack(early, shard.base.digest());
        assertThrows(StoreException.class, () -> readBack(early, early), "the mark of a purge proves nothing");
        for (String edition : removing.editions()) {
            byte[] bytes = removing.stored.remove(edition);
            assertThrows(StoreException.class, () -> readBack(early, shard.base.digest()));
            assertThrows(StoreException.class, removing::audit);
            removing.stored.put(edition, bytes);
        }
    }

    private void readBack(Hash base, Hash newest) {
        ReadBack reading = new ReadBack(shard.objects, base, 0, Long.MAX_VALUE, newest, new VolumeBuffer());
        for (boolean done = false; !done;) {
            done = reading.step();
        }
    }

    /** As when an archive is moved, and the first copy was made before a purge. */
    @Test
    void whatIsCopiedBackIsPurgedAgain() {
        removing.erase(1, "s5");
        Map<String, byte[]> originals = new HashMap<>(removing.stored);
        removing.purge();
        Map<String, byte[]> earlierEditions = new HashMap<>(removing.stored);
        removing.removeOfEachScope();
        removing.purge();
        for (Map<String, byte[]> copy : List.of(originals, earlierEditions)) {
            removing.stored.putAll(copy);
            removing.purge();
            removing.assertPurged();
        }

        removing.editions().forEach(removing.stored::remove);
        removing.stored.putAll(originals);
        removing.purge();
        removing.assertPurged();
    }

    @Test
    void aStreamInManyEditionsIsReadInAFewWaits() {
        for (int volume = 0; volume < 40; volume++) {
            shard.archive(shard.volume(true, 1, () -> shard.events(SampleShard.tenant(0),
                    shard.random.nextBoolean() ? "kept" : "gone", 1, new byte[9])));
        }
        removing.erase(0, "gone");
        assertEquals(40, removing.purge().rewritten());
        Id128 stream = UnsequencedAppend.streamKey(SampleShard.tenant(0), "kept");
        StreamHead head = StreamHead.find(shard.pages(), shard.base, stream);

        shard.waits = 0;
        ArchivedLog log = shard.log();
        log.expectVersions(stream, head, 1, head.version());
        for (long version = 1; version <= head.version(); version++) {
            assertEquals(version, log.entry(log.findVersion(stream, head, version)).events().getFirst().version());
        }
        assertTrue(shard.waits < 20, "waits: " + shard.waits);
    }

    @Test
    void abandonedUploadsGoAndOneUnderWayStays() {
        abandonLastVolume();
        removing.removeOfEachScope();
        Function<Boolean, RemovingShard.Result> purge = removing.prepare(shard.memory, shard.memory);
        StoredVolume underWay = shard.volume(true, 1, () -> shard.events(SampleShard.tenant(0), "new", 1, new byte[1]))
                .upload(shard.objects, 5);
        assertNull(purge.apply(false).damage());

        shard.build(underWay);
        removing.assertPurged();
    }

    @Test
    void aHistoryThatWasGivenUpGoesOnlyOnRequest() {
        Base other = abandonLastVolume();
        Catalog catalog = new Catalog(shard.memory, 0);
        catalog.putGenesis(new byte[1], shard.random);
        catalog.put(new ArchiveCertificate(
                new ArchiveStatement(other.shard(), 0, other.previous(), other.end(), other.digest()), List.of()),
                shard.random);
        removing.removeOfEachScope();

        assertTrue(removing.purge().hasOtherHistory());
        assertTrue(other.layout().objects().stream()
                .allMatch(object -> removing.stored.containsKey(shard.objects.name(object.object()))));

        assertFalse(removing.prepare(shard.memory, shard.memory).apply(true).hasOtherHistory());
        removing.assertPurged();
    }

    @Test
    void theMarksOfALongerHistoryDoNotStopItAndAreDeleted() {
        RemovingShard longer = new RemovingShard();
        longer.removeOfEachScope();
        longer.purge();
        PurgeMarks.pointAt(shard.objects, longer.shard.base);

        removing.erase(0, "s3");
        removing.purge();
        removing.assertPurged();
        assertEquals(List.of(shard.base.digest().toString()), removing.stored.keySet().stream()
                .filter(name -> name.contains("/begun/")).map(name -> name.replaceFirst(".*-", "")).toList());
    }

    /** Uploads it again under another name, with a base. */
    private Base abandonLastVolume() {
        Base before = ArchiveAudit.before(shard.objects, shard.base);
        Volume volume = Volume.empty(true, new VolumeBuffer());
        for (long index = before.end().index() + 1; index <= shard.base.end()
                .index(); index = shard.log().run(index).end().index() + 1) {
            volume.add(shard.log().run(index));
        }
        return BaseBuilder
                .writing(shard.objects, before, volume.upload(shard.objects, 7), shard.recipe, (_, _) -> true,
                        new VolumeBuffer())
                .build();
    }
}
