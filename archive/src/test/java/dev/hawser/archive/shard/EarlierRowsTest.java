package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import dev.hawser.archive.purge.ShardPurge;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.log.Usage;
import dev.hawser.wire.WireWriter;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first purge at level 5 mends what level 4 wrote. */
class EarlierRowsTest {
    private static final long BORN = Instant.parse("1984-03-07T05:43:21.987Z").toEpochMilli();
    private static final long APPENDED = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
    private static final Id128 TENANT = SampleShard.tenant(5);

    private final RemovingShard removing = new RemovingShard(false);
    private final SampleShard shard = removing.shard;
    private int streams;

    private void archiveEvents(long occurred) {
        shard.archive(shard.volume(true, 1,
                () -> new EventBatch(1, APPENDED, new UnsequencedAppend(TENANT, "tenant", "user-" + streams++,
                        Id128.ZERO,
                        List.of(Event.binary("e", "", new byte[1]).withOccurredAt(Instant.ofEpochMilli(occurred)))))));
    }

    private void upgrade() {
        shard.recipe = new Recipe(false, true);
    }

    private boolean isStored(long millis) {
        String wanted = HexFormat.of().formatHex(new WireWriter().i64(millis).toBytes());
        return removing.stored.values().stream().map(HexFormat.of()::formatHex).anyMatch(hex -> hex.contains(wanted));
    }

    private long skipUntil(long last) {
        return shard.log().skipTo(shard.pages(), new Sought(TENANT, 0, last), shard.base.logOrderThrough() + 1);
    }

    @Test
    void noObjectAndNoSearchGivesAwayWhenARemovedEventOccurred() {
        archiveEvents(BORN);
        long last = shard.entries.size();
        archiveEvents(APPENDED - 1);
        upgrade();
        // Merges carry the rows into the tables of level 5.
        for (int volume = 0; volume < 12; volume++) {
            archiveEvents(APPENDED);
        }
        Usage usage = shard.log().usage(shard.pages(), TENANT);
        removing.expire(5, "user-", last);
        assertTrue(isStored(BORN));
        assertNotEquals(skipUntil(BORN), skipUntil(BORN - 1));

        removing.purge();
        assertFalse(isStored(BORN));
        assertEquals(skipUntil(BORN), skipUntil(BORN - 1));
        assertEquals(usage, shard.log().usage(shard.pages(), TENANT));
        removing.assertPurged();
        for (Entry entry : shard.entries.subList((int) last, shard.entries.size())) {
            for (StoredEvent kept : entry.events()) {
                long occurred = kept.event().occurredAt().toEpochMilli();
                assertEquals(entry.index(),
                        shard.log().skipTo(shard.pages(), new Sought(TENANT, occurred, occurred), entry.index()));
            }
        }
    }

    /** No node makes a table again once the purge has begun, so it must find out before that too. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOldIndexStaysWhileTheNewOneIsDamaged(boolean hasBegun) {
        upgrade();
        archiveEvents(APPENDED);
        removing.erase(5, "user-0");
        ShardPurge purge = new ShardPurge(shard.objects, shard.memory);
        shard.recipe = new Recipe(true, true);
        shard.archive(shard.volume(true, 0, () -> null));
        Base swept = shard.base;
        Set<String> before = Set.copyOf(removing.stored.keySet());
        ShardPurge.Planned plan = hasBegun ? purge.plan(swept, swept.sweptThrough()) : null;
        // Among the ids, which no step of the purge looks up.
        removing.stored.get(shard.objects.name(swept.index().getFirst().root().object()))[20_000] ^= 1;

        assertThrows(StoreException.class, () -> {
            if (plan == null) {
                purge.plan(swept, swept.sweptThrough());
            } else {
                plan.run(swept, (_, _) -> true, () -> 0, () -> {}, 1);
            }
        });
        assertEquals(before, removing.stored.keySet());
    }

    /** As a node does that missed the purge. Nothing of that volume is left but its chain. */
    @Test
    void aVolumeWithoutEventsIsStillReadBack() {
        long after = shard.entries.size();
        removing.erase(0, "s3");
        Base empty = shard.base;
        upgrade();
        removing.purge();
        ReadBack reading = new ReadBack(shard.objects, empty.digest(), after, Long.MAX_VALUE, shard.base.digest(),
                new VolumeBuffer());
        assertTrue(IntStream.range(0, 10).anyMatch(_ -> reading.step()));
    }

    @Test
    void aLaterPurgeGoesByTheNewIndexAndLeavesItAlone() {
        upgrade();
        removing.erase(0, "s3");
        removing.purge();
        long blurredAt = shard.base.blurredAt();
        assertEquals(shard.base.sweptThrough(), blurredAt);

        removing.delete(1);
        removing.purge();
        removing.assertPurged();
        assertEquals(blurredAt, shard.base.blurredAt());
    }

    @Test
    void anErasedStreamThatHadNoEventsGetsItsName() {
        archiveEvents(APPENDED);
        removing.erase(5, "empty");
        upgrade();
        archiveEvents(APPENDED);
        assertEquals(List.of("user-0"), StreamHead.names(shard.pages(), shard.base, TENANT, new byte[0], 1));
        removing.purge();
        assertEquals(List.of("empty", "user-0"), StreamHead.names(shard.pages(), shard.base, TENANT, new byte[0], 2));
    }
}
