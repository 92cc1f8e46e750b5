package dev.hawser.engine.requests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.api.Anchor;
import dev.hawser.api.Reply;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Eras;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.TenantSalt;
import dev.hawser.protocol.quorum.ColdStart;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LineageTest {
    private static final Lineage ORIGINAL = new Lineage(Eras.NONE, 0, List.of());

    private static Lineage restored(Lineage before, long random, long cut) {
        Era.Cut kept = new Era.Cut(cut, Id128.ZERO, List.of());
        long term = ((before.eras().all().size() + 1L) << Era.TERM_BITS) + random;
        return new Lineage(before.eras().with(new Era(term, 0, List.of(), List.of(kept, kept))), 0, before.forks());
    }

    private static Lineage recovered(Lineage before, long random, long from, boolean exact) {
        RecoveryRecord.Fork fork = new RecoveryRecord.Fork(new Id128(random, 0),
                new LogPosition(1, from + 5, Hash.ZERO), from,
                exact);
        return new Lineage(before.eras(), 0, Stream.concat(before.forks().stream(), Stream.of(fork)).toList());
    }

    private static Long resumesAfter(Lineage now, Lineage read, long index) {
        Reply.Failure loss = now.lossOf(new Anchor(index, 7, read == null ? Anchor.UNKNOWN : read.name()));
        return loss == null ? null : loss.version();
    }

    @Test
    void aReaderGoesOnFromTheLowestCutSinceItsOwnHistory() {
        Lineage recovered = recovered(ORIGINAL, 1234, 10, true);
        Lineage restored = restored(recovered, 5678, 40);
        Lineage now = recovered(restored, 9012, 60, true);
        assertEquals(10, resumesAfter(now, ORIGINAL, 90));
        assertEquals(10, resumesAfter(now, ORIGINAL, 11));
        assertEquals(40, resumesAfter(now, recovered, 90));
        assertEquals(60, resumesAfter(now, restored, 90));
        assertNull(resumesAfter(now, recovered, 40));
        assertNull(resumesAfter(now, now, 90));
    }

    private static Lineage restarted(Lineage before, int name, long index) {
        return new Lineage(before.eras(), 0, before.forks(),
                Stream.concat(before.starts().stream(), Stream.of(new ColdStart(index, name))).toList(),
                TenantSalt.NONE);
    }

    @Test
    void aReaderGoesOnFromBeforeTheFirstColdStartThatItHasNotSeen() {
        Lineage recovered = recovered(ORIGINAL, 0x12345678, 40, true);
        Lineage now = restarted(restarted(restarted(recovered, 1, 10), 2, 20), 3, 50);
        assertEquals(9, resumesAfter(now, ORIGINAL, 90));
        assertEquals(19, resumesAfter(now, restarted(ORIGINAL, 1, 10), 90));
        assertEquals(40, resumesAfter(now, restarted(ORIGINAL, 2, 20), 90));
        assertEquals(0, resumesAfter(now, restarted(ORIGINAL, 3, 30), 90), "the same process led another log");
        assertEquals(0, resumesAfter(now, restarted(ORIGINAL, 4, 30), 90));
        assertNull(resumesAfter(now, restarted(recovered, 4, 60), 90), "no recovery explains it");

        for (int name = 5; now.starts().size() < ColdStart.MOST; name++) {
            now = restarted(now, name, 60 + name);
        }
        assertEquals(0, resumesAfter(now, ORIGINAL, 90), "an earlier one may have left the list");
    }

    /** Without a loss, its reader gets {@code bad_token}. */
    @Test
    void aLostHistoryWhoseNamePassesForAColdStartIsStillALoss() {
        Lineage now = recovered(ORIGINAL, 1234, 40, true);
        int colliding = restarted(now, 4, 60).name();
        assertEquals(0, resumesAfter(now, recovered(ORIGINAL, Integer.toUnsignedLong(colliding ^ 2), 5, true), 90));
        Lineage lost = recovered(ORIGINAL, Integer.toUnsignedLong(colliding), 5, true);
        KnownBug.shows("but was: <null>", () -> assertEquals(0, resumesAfter(now, lost, 90)));
    }

    @Test
    void aReaderThatMayHavePartedAnywhereStartsAgain() {
        Lineage now = restored(ORIGINAL, 5678, 40);
        assertEquals(0, resumesAfter(now, restored(ORIGINAL, 1234, 5), 90));
        assertEquals(0, resumesAfter(now, recovered(ORIGINAL, 1234, 5, true), 20));
        assertEquals(0, resumesAfter(now, null, 90));
        assertEquals(0, resumesAfter(recovered(ORIGINAL, 1234, 40, false), ORIGINAL, 90));
        assertEquals(0, resumesAfter(recovered(ORIGINAL, 1234, 40, false), ORIGINAL, 20));
        assertNull(resumesAfter(ORIGINAL, null, 90));
    }
}
