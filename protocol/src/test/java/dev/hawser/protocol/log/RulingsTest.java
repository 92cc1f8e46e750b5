package dev.hawser.protocol.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Hold;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class RulingsTest {
    private static final Id128 TENANT = new Id128(1, 2);
    private static final Id128 OTHER = new Id128(1, 3);
    private static final Removal ERASURE = Removal.ofStream(TENANT, "t", "user/1", "key");
    private static final Removal DELETION = Removal.ofTenant(TENANT, "t", "op");
    private static final Hold HOLD = new Hold(TENANT, "t", new Id128(5, 5), "user/", true);

    private static Removal expiry(String prefix, long through) {
        return Removal.ofPrefix(TENANT, "t", prefix, through, "op");
    }

    @Test
    void aRemovalCoversOnlyWhatItNames() {
        assertTrue(ERASURE.covers(TENANT, "user/1", 9));
        assertFalse(ERASURE.covers(TENANT, "user/10", 9));
        assertTrue(expiry("user/", 9).covers(TENANT, "user/1", 9));
        assertFalse(expiry("user/", 9).covers(TENANT, "user/1", 10));
        assertFalse(expiry("user/", 9).covers(TENANT, "user", 9));
        assertFalse(expiry("", 9).covers(TENANT, "$hawser/position/p", 1));
        assertTrue(DELETION.covers(TENANT, "$hawser/position/p", 1));
        assertFalse(DELETION.covers(OTHER, "user/1", 1));
    }

    @Test
    void aHoldStopsEveryRemovalThatCouldReachItsStreams() {
        for (Removal removal : List.of(ERASURE, DELETION, expiry("us", 1), expiry("user/12", 1))) {
            assertTrue(HOLD.stops(removal), removal.toString());
        }
        for (Removal removal : List.of(Removal.ofStream(TENANT, "t", "user", "key"), expiry("order/", 1),
                Removal.ofTenant(OTHER, "u", "op"))) {
            assertFalse(HOLD.stops(removal), removal.toString());
        }
    }

    @Test
    void anOldReleaseLeavesANewHoldOnTheSamePrefix() {
        Hold again = new Hold(TENANT, "t", new Id128(6, 6), "user/", true);
        Rulings released = Rulings.NONE.with(2, HOLD).with(3, HOLD.released());
        assertEquals(List.of(), released.all());
        assertEquals(again, released.with(4, again).with(5, HOLD.released()).stopping(ERASURE));
    }

    @Test
    void onlyTheFurthestExpiryOfAPrefixIsKept() {
        Rulings rulings = Rulings.NONE.with(10, expiry("a", 3)).with(11, expiry("a", 8)).with(12, expiry("a", 5))
                .with(13, ERASURE);
        assertEquals(List.of(new Rulings.Standing(11, expiry("a", 8))), rulings.all());
        assertEquals(rulings, WireReader.whole(rulings.write(new WireWriter()).toBytes(), Rulings::read));
    }

    @Test
    void aSlowPurgesRecordDoesNotLowerALaterOnes() {
        Rulings rulings = Rulings.NONE.with(10, purge(PurgeRecord.Stage.BEGUN, 9))
                .with(11, purge(PurgeRecord.Stage.BEGUN, 5)).with(12, purge(PurgeRecord.Stage.GONE, 5));
        assertEquals(9, rulings.purgedThrough(PurgeRecord.Stage.BEGUN));
        assertEquals(5, rulings.purgedThrough(PurgeRecord.Stage.GONE));
        assertEquals(rulings, rulings.with(13, purge(PurgeRecord.Stage.BEGUN, 9)), "a purge with nothing new");
        assertEquals(rulings, rulings.with(10, purge(PurgeRecord.Stage.BEGUN, 9)));
        assertEquals(rulings, WireReader.whole(rulings.write(new WireWriter()).toBytes(), Rulings::read));
    }

    private static PurgeRecord purge(PurgeRecord.Stage stage, long swept) {
        return new PurgeRecord(stage, 0, Id128.ZERO, swept, Hash.ZERO, Hash.ZERO, Hash.ZERO, 0);
    }

    @Test
    void bothReadersOfAnEntryGiveItsRulingAndHash() {
        for (Ruling ruling : List.of(ERASURE, DELETION, expiry("a", 3), HOLD, HOLD.released(),
                purge(PurgeRecord.Stage.GONE, 2))) {
            Entry entry = new Entry(Hash.ZERO, 0, 1, 4, Hash.ZERO, new RulingEntry(ruling, 7, 1, List.of()));
            WireWriter out = new WireWriter();
            entry.write(out);
            EntryView view = new EntryView(Hash.ZERO, out.array(), out.size());
            assertEquals(entry.position(), view.position());
            assertEquals(entry.body(), view.ruling());
            assertEquals(entry.body(), Entry.read(Hash.ZERO, new WireReader(out.toBytes())).body());
        }
    }
}
