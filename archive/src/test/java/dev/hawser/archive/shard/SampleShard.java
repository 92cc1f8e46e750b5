package dev.hawser.archive.shard;

import dev.hawser.api.Event;
import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.pages.Source;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.archive.volume.Volume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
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
import dev.hawser.protocol.log.Sections;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Electorate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A shard of made-up entries, archived in a store that counts what it serves. */
final class SampleShard {
    static final Hash CLUSTER = new Hash(1, 2, 3, 4);
    static final int SHARD = 3;
    Recipe recipe = new Recipe(false, true);

    final SplittableRandom random = new SplittableRandom(1);
    final MemoryStore memory = new MemoryStore();
    final FaultyStore store = new FaultyStore(memory, random, _ -> {});
    final ShardObjects objects = new ShardObjects(store, CLUSTER, SHARD);
    final List<Entry> entries = new ArrayList<>();
    final Map<Id128, Long> versions = new HashMap<>();
    Base base;
    long term = 1;
    /** How often readers have waited for the store, and for how much. */
    int waits;
    long fetchedBytes;
    private final Seal seal;
    private LogPosition end = LogPosition.origin(CLUSTER, SHARD);

    SampleShard() {
        SigningKey key = SigningKey.fromSeed(new byte[32]);
        seal = new Signer(CLUSTER, KeyCertificate.issue(CLUSTER, key, 1, 1, key.publicKey()), key).seal(CLUSTER);
    }

    static Id128 tenant(int number) {
        return new Id128(77 + number, 78);
    }

    /** A control entry, and then runs and lone entries. */
    Volume volume(boolean byTenant, int runs, Supplier<Body> bodies) {
        Volume volume = Volume.empty(byTenant, new VolumeBuffer());
        volume.add(batch(List.of(new ControlEntry(Configuration.founding(List.of(1)), 0,
                new ElectionCertificate(
                        new Ballot(SHARD, 1, false, 1, 1, LogPosition.origin(CLUSTER, SHARD), new Electorate(0, 0)),
                        List.of())))));
        for (int run = 0; run < runs; run++) {
            volume.add(Run.of(CLUSTER, batch(Stream.generate(bodies).limit(Run.MAX_ENTRIES).toList())));
            volume.add(batch(List.of(bodies.get())));
        }
        return volume;
    }

    /** Of three tenants, with one entry in eight for two streams. */
    Body anyEvents(int streams) {
        Id128 tenant = tenant(random.nextInt(3));
        int stream = random.nextInt(streams);
        EventBatch first = events(tenant, "s" + stream, 1 + random.nextInt(3), new byte[9]);
        return random.nextInt(8) > 0
                ? first
                : new Sections(true, List.of(first, events(tenant, "s" + (stream + 1), 2, new byte[30])));
    }

    /** An entry's time is about its index. */
    EventBatch events(Id128 tenant, String stream, int count, byte[] data) {
        List<Event> events = Stream.generate(() -> Event.binary("id" + random.nextLong(), "", data)).limit(count)
                .toList();
        long version = versions.merge(UnsequencedAppend.streamKey(tenant, stream), (long) count, Long::sum);
        return new EventBatch(version - count + 1, entries.size(),
                new UnsequencedAppend(tenant, "tenant", stream, Id128.random(random), events));
    }

    byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    SealedBatch batch(List<Body> bodies) {
        for (Body body : bodies) {
            entries.add(new Entry(CLUSTER, SHARD, term, end.index() + 1, end.hash(), body));
            end = entries.getLast().position();
        }
        return new SealedBatch(List.copyOf(entries.subList(entries.size() - bodies.size(), entries.size())), seal);
    }

    void archive(Volume volume) {
        build(volume.upload(objects, random.nextLong()));
    }

    void build(StoredVolume stored) {
        base = BaseBuilder.writing(objects, base, stored, recipe, (_, _) -> true, new VolumeBuffer()).build();
    }

    /** With an empty cache. */
    PageReader pages() {
        return pages(32 << 20);
    }

    PageReader pages(int cacheBytes) {
        return new PageReader(SHARD, new Source() {
            @Override
            public byte[] read(ObjectId object, int offset, int length) {
                return count(List.of(objects.read(object, offset, length))).getFirst();
            }

            @Override
            public List<byte[]> readAll(List<Extent> extents) {
                return count(objects.readAll(extents));
            }

            @Override
            public List<ObjectId> editions(List<ObjectId> originals) {
                waits++;
                return objects.editions(originals);
            }
        }, new PageCache(cacheBytes));
    }

    private List<byte[]> count(List<byte[]> served) {
        waits++;
        served.forEach(bytes -> fetchedBytes += bytes.length);
        return served;
    }

    ArchivedLog log() {
        return new ArchivedLog(CLUSTER, base, pages(), pages());
    }
}
