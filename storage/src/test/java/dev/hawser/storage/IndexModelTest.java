package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.log.Usage;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two shards of a few thousand entries, in memtables and in files of three levels, against plain lists. */
class IndexModelTest {
    private static final int ENTRIES = 2600;
    private static final int TENANTS = 6;

    private record Added(long index, Id128 tenant, long millis, EventBatch batch) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<List<Added>> shards = List.of(new ArrayList<>(), new ArrayList<>());
    private final List<Map<Id128, Store.Head>> heads = List.of(new HashMap<>(), new HashMap<>());
    private SteppedStore node;

    private void fill(int keyBits, long cacheBytes) throws IOException {
        node = new SteppedStore(1);
        node.settings = new StoreSettings(cacheBytes, 1 << 10, 1 << 12, 1 << 20, 256, 3, 1 << 30, 1 << 14, 1 << 14, 600,
                4, keyBits);
        node.start();
        LogPosition[] last = {Batches.origin(0), Batches.origin(1)};
        for (int n = 0; n < 2 * ENTRIES; n++) {
            int shard = n % 2;
            SealedBatch run = Batches.of(shard, 1, last[shard], List.of(next(shard, last[shard].index() + 1)));
            last[shard] = run.last().position();
            node.store.append(run);
            node.store.commit(shard, last[shard].index());
            if (n % 300 == 0) {
                node.settle();
            }
        }
    }

    /** The later tenants are rare, and times mostly rise. Both shards have the same streams and ids. */
    private EventBatch next(int shard, long index) {
        Id128 tenant = tenant(Math.min(Long.numberOfTrailingZeros(random.nextLong()) / 2, TENANTS - 2));
        String stream = random.nextInt(20) == 0 ? Limits.POSITION_PREFIX + "p" : "s" + random.nextInt(40);
        long millis = random.nextInt(500) == 0 ? -random.nextLong(1000) : index;
        List<Event> events = IntStream.range(0, random.nextInt(1, 3)).mapToObj(n -> Event
                .binary(index + "-" + n, "", new byte[random.nextInt(9)]).withOccurredAt(Instant.ofEpochMilli(millis)))
                .toList();
        UnsequencedAppend append = new UnsequencedAppend(tenant, "tenant", stream, Id128.random(random), events);
        EventBatch batch = new EventBatch(
                heads.get(shard).getOrDefault(append.streamKey(), Store.Head.NONE).version() + 1, 0, append);
        heads.get(shard).put(append.streamKey(), new Store.Head(batch.lastVersion(), index));
        shards.get(shard).add(new Added(index, tenant, millis, batch));
        return batch;
    }

    /** They differ only in the bits that a row does not keep as they are. */
    private static Id128 tenant(int number) {
        return new Id128(0, number);
    }

    @ParameterizedTest
    @CsvSource({"4, 1048576", "64, 1048576", "64, 32768", "64, 4096"})
    void lookupsAreExactWhenShortKeysCollideAndWhenFiltersDoNotFit(int keyBits, long cacheBytes) throws IOException {
        fill(keyBits, cacheBytes);
        for (int n = 0; n < 300; n++) {
            int shard = n % 2;
            Added any = shards.get(shard).get(n < 20 ? ENTRIES - 1 - n : random.nextInt(ENTRIES));
            Id128 stream = any.batch.unsequenced().streamKey();
            Id128 id = any.batch.unsequenced().eventKeys().getLast();
            Store.Head head = heads.get(shard).get(stream);
            assertEquals(any.index, node.store.findEvent(shard, id));
            assertFalse(node.store.lacksEvent(shard, id.high(), id.low(), any.index - 1));
            assertEquals(0, node.store.findEvent(shard, Id128.random(random)));
            assertEquals(head, node.store.head(shard, stream));
            assertEquals(any.index, node.store.findVersion(shard, stream, any.batch.lastVersion()));
            assertEquals(node.store.slot(1 - shard, any.index).position(),
                    node.store.view(1 - shard, any.index).position());
            assertEquals(0, node.store.findVersion(shard, stream, head.version() + 1));
        }
    }

    @Test
    void withNothingCachedMemoryStillHasEveryHeadAndShowsThatNewIdsAreNew() throws IOException {
        fill(Long.SIZE, 1 << 20);
        node.tick(3);
        node.losePowerAndStart();
        node.disk.cachedPercent = 0;
        assertThrows(NotInMemoryException.class, () -> node.store.headInMemory(0, 1, 1, 0));
        node.tick(1);
        heads.getFirst()
                .forEach((key, head) -> assertEquals(head, node.store.headInMemory(0, key.high(), key.low(), 0)));
        assertTrue(random.longs(1000).filter(high -> node.store.lacksEvent(0, high, high, 0)).count() > 990);
    }

    @Test
    void tenantRowsGiveExactUsageAndSkipOnlyWhatIsNotSought() throws IOException {
        fill(Long.SIZE, 1 << 20);
        for (int n = 0; n < 1000; n++) {
            List<Added> log = shards.get(n % 2);
            Id128 tenant = tenant(random.nextInt(TENANTS));
            int after = n % 5 == 0 ? 0 : random.nextInt(ENTRIES);
            int through = n % 3 == 0 ? ENTRIES : random.nextInt(after, ENTRIES);
            assertEquals(log.subList(after, through).stream()
                    .filter(each -> each.tenant.equals(tenant) && each.batch.unsequenced().stream().startsWith("s"))
                    .flatMap(each -> each.batch.unsequenced().events().stream())
                    .map(event -> new Usage(1, event.size()))
                    .reduce(Usage.NONE, Usage::plus), node.store.usage(n % 2, tenant, after, through));

            long since = random.nextLong(-1000, ENTRIES);
            Sought sought = new Sought(n % 7 == 0 ? null : tenant, since, since + random.nextLong(2000));
            long first = log.subList(after, ENTRIES).stream()
                    .filter(each -> (sought.tenant() == null || each.tenant.equals(tenant))
                            && sought.mayLieIn(each.millis, each.millis))
                    .mapToLong(Added::index).findFirst().orElse(Long.MAX_VALUE);
            long skipped = node.store.skipTo(n % 2, sought, after + 1);
            assertTrue(skipped > after && skipped <= first, skipped + " is not from " + (after + 1) + " to " + first);
        }
        for (int number = 0; number < TENANTS; number++) {
            Id128 tenant = tenant(number);
            assertEquals(shards.getFirst().stream().filter(each -> each.tenant.equals(tenant)).mapToLong(Added::index)
                    .findFirst()
                    .orElse(Long.MAX_VALUE), node.store.skipTo(0, Sought.atAnyTime(tenant), 1));
        }
        assertTrue(node.store.skipTo(0, new Sought(null, 2100, Long.MAX_VALUE), 1) >= 2048);
    }
}
