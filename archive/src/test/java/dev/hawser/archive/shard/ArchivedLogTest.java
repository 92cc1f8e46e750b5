package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Electorate;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Volumes and their bases against a plain model, in a store that fails and lies. */
class ArchivedLogTest {
    private static final Hash CLUSTER = new Hash(1, 2, 3, 4);
    private static final Id128 TENANT = new Id128(77, 78);
    private static final int SHARD = 3;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryStore memory = new MemoryStore();
    private final FaultyStore store = new FaultyStore(memory, random, _ -> {});
    private final ShardObjects objects = new ShardObjects(store, CLUSTER, SHARD);
    private final Seal seal;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<String, Long> versions = new TreeMap<>();
    private LogPosition end = LogPosition.origin(CLUSTER, SHARD);
    private @Nullable Base base;

    ArchivedLogTest() {
        SigningKey key = SigningKey.fromSeed(new byte[32]);
        seal = new Signer(CLUSTER, KeyCertificate.issue(CLUSTER, key, 1, 1, key.publicKey()), key).seal(CLUSTER);
    }

    @Test
    void everyEntryVersionAndIdIsFoundAfterManyMerges() {
        for (int volume = 0; volume < 70; volume++) {
            archive(volume(volume % 9 == 4 ? 0 : 1 + random.nextInt(12), 2000));
        }
        Base last = Objects.requireNonNull(base);
        assertTrue(last.index().size() < 20 && last.index().getFirst().height() >= 2, "the tables were not merged");
        ArchivedLog log = log();
        PageReader pages = pages();
        for (Entry entry : entries) {
            assertEquals(new ArchivedLog.Slot(entry.position(), entry.body().owner().high()), log.slot(entry.index()));
            assertEquals(entry.position(), log.view(entry.index()).position());
            if (entry.body() instanceof EventBatch batch) {
                Id128 stream = batch.unsequenced().streamKey();
                StreamHead head = Objects.requireNonNull(StreamHead.find(pages, last, stream));
                assertEquals(versions.get(batch.unsequenced().stream()), head.version());
                assertEquals(entry.index(), log.findVersion(stream, head, batch.firstVersion()));
                assertEquals(0, log.findVersion(stream, head, head.version() + 1));
                assertTrue(batch.unsequenced().eventIds().stream().allMatch(head::mayHave));
                assertEquals(entry.index(),
                        log.findEvent(stream, head, batch.unsequenced().eventKeys().getLast(), end.index()));
                assertEquals(0, log.findEvent(stream, head, Id128.random(random), end.index()));
            }
        }
        assertNull(StreamHead.find(pages, last, Id128.random(random)));
        assertEquals(versions.keySet().stream().filter(name -> name.compareTo("s5") >= 0).limit(300).toList(),
                StreamHead.names(pages, last, TENANT, "s5".getBytes(StandardCharsets.UTF_8), 300));
        assertEquals(List.of(), StreamHead.names(pages, last, new Id128(77, 77), new byte[0], 5));
        List<Base> checked = new ArrayList<>();
        ArchiveAudit.verify(objects, last.digest(), (_, _) -> true, checked::add);
        assertEquals(70, checked.size());
    }

    @Test
    void aStoreThatLiesNeverChangesAnAnswer() {
        for (int volume = 0; volume < 10; volume++) {
            archive(volume(3, 20));
        }
        store.set(Fault.BAD_READ, 0.2).set(Fault.MISSING, 0.05);
        int failed = 0;
        for (Entry entry : entries) {
            try {
                assertEquals(entry.position(), log().entry(entry.index()).position());
                if (entry.body() instanceof EventBatch batch) {
                    Id128 stream = batch.unsequenced().streamKey();
                    StreamHead head = StreamHead.find(pages(), Objects.requireNonNull(base), stream);
                    assertEquals(entry.index(), log().findEvent(stream, Objects.requireNonNull(head),
                            batch.unsequenced().eventKeys().getFirst(), end.index()));
                }
            } catch (StoreException refused) {
                failed++;
            }
        }
        assertTrue(failed > 0 && failed < entries.size());
    }

    @Test
    void aChangeToAnyObjectIsFound() {
        for (int volume = 0; volume < 4; volume++) {
            archive(volume(2, 20));
        }
        Hash newest = Objects.requireNonNull(base).digest();
        for (byte[] object : memory.objects().values()) {
            for (int trial = 0; trial < 10; trial++) {
                int at = random.nextInt(object.length);
                object[at] ^= 1;
                assertThrows(StoreException.class, () -> ArchiveAudit.verify(objects, newest, (_, _) -> true, _ -> {}));
                object[at] ^= 1;
            }
        }
    }

    @Test
    void anUploadThatWasLostGivesNoBase() {
        Volume volume = volume(2, 20);
        store.set(Fault.LOST_WRITE, 1);
        assertEquals(StoreException.Kind.MISSING, assertThrows(StoreException.class, () -> archive(volume)).kind());
    }

    @Test
    void aVolumeMustFollowItsBase() {
        archive(volume(2, 20));
        volume(1, 20);
        Volume afterAGap = volume(1, 20);
        assertEquals(StoreException.Kind.WRONG, assertThrows(StoreException.class, () -> archive(afterAGap)).kind());
    }

    /** A control entry, and then runs and lone entries. */
    private Volume volume(int runs, int streams) {
        Volume volume = new Volume();
        volume.add(batch(List.of(new ControlEntry(Configuration.founding(List.of(1)), 0,
                new ElectionCertificate(
                        new Ballot(SHARD, 1, false, 1, 1, LogPosition.origin(CLUSTER, SHARD), new Electorate(0, 0)),
                        List.of())))));
        for (int run = 0; run < runs; run++) {
            volume.add(Run.of(CLUSTER, batch(Stream.generate(() -> events(streams)).limit(Run.MAX_ENTRIES).toList())));
            volume.add(batch(List.of(events(streams))));
        }
        return volume;
    }

    private Body events(int streams) {
        String stream = "s" + random.nextInt(streams);
        List<Event> events = Stream.generate(() -> Event.binary("id" + random.nextLong(), "", new byte[9]))
                .limit(1 + random.nextInt(3)).toList();
        long version = versions.merge(stream, (long) events.size(), Long::sum);
        return new EventBatch(version - events.size() + 1, 1,
                new UnsequencedAppend(TENANT, "tenant", stream, Id128.random(random), events));
    }

    private SealedBatch batch(List<Body> bodies) {
        for (Body body : bodies) {
            entries.add(new Entry(CLUSTER, SHARD, 1, end.index() + 1, end.hash(), body));
            end = entries.getLast().position();
        }
        return new SealedBatch(List.copyOf(entries.subList(entries.size() - bodies.size(), entries.size())), seal);
    }

    private void archive(Volume volume) {
        long attempt = random.nextLong();
        BaseBuilder builder = BaseBuilder.writing(objects, base, attempt, volume.upload(objects, attempt, () -> {}),
                (_, _) -> true, volume);
        do {
            base = builder.step();
        } while (base == null);
    }

    private PageReader pages() {
        return new PageReader(SHARD, objects, new PageCache(8 << 20));
    }

    private ArchivedLog log() {
        return new ArchivedLog(CLUSTER, Objects.requireNonNull(base), pages(), pages());
    }
}
