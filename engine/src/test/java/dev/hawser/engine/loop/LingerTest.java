package dev.hawser.engine.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

/** A one-core node that stores 2,000 entries a second, where each leader flushes 200 times a second. */
class LingerTest {
    private static final long PAUSE_NANOS = 5_000_000;

    private static Linger afterASecond(int otherLeaders, boolean leads) {
        return afterASecond(otherLeaders, leads, 100, new MachineLoad(1, 0.9, 0));
    }

    private static Linger afterASecond(int otherLeaders, boolean leads, int entriesPerTick, MachineLoad machine) {
        Linger linger = new Linger(Settings.of(1, 600, 600_000, 1L << 30, 1), 0);
        for (long tick = 1; tick <= 20; tick++) {
            for (int block = 0; block < 10 * otherLeaders; block++) {
                linger.tookBlock();
            }
            linger.observe(entriesPerTick * tick, leads ? 10 * tick : 0, machine, 50_000_000 * tick);
        }
        return linger;
    }

    @Test
    void aLoneLeaderGathersAndSendsBeforeItSyncs() {
        assertEquals(PAUSE_NANOS, afterASecond(0, true).lingerNanos());
        assertFalse(afterASecond(0, true).syncsFirst());
    }

    @Test
    void aFollowerWaitsOnlyIfItHasSeveralLeaders() {
        assertEquals(0, afterASecond(1, false).lingerNanos());
        assertEquals(PAUSE_NANOS, afterASecond(2, false).lingerNanos());
    }

    @Test
    void oneOfSeveralLeadersSyncsFirstSoThatItsAcksGoWithItsEntries() {
        assertEquals(PAUSE_NANOS, afterASecond(1, true).lingerNanos());
        assertTrue(afterASecond(1, true).syncsFirst());
    }

    @Test
    void thePauseGrowsAsTheCoreRunsOutOfTime() {
        assertEquals(PAUSE_NANOS, afterASecond(4, true, 100, MachineLoad.unknown(1)).lingerNanos());
        assertEquals(12e6, (double) afterASecond(4, true, 100, new MachineLoad(1, 0.45, 0.1)).lingerNanos(), 0.5e6);
        assertEquals(4 * PAUSE_NANOS, afterASecond(4, true, 100, new MachineLoad(1, 0, 0.3)).lingerNanos());
    }

    @Test
    void aCoreThatNoHostThrottlesCanBeFuller() {
        MachineLoad own = new MachineLoad(1, 0.35, 0);
        Linger linger = afterASecond(4, true, 100, own);
        assertEquals(PAUSE_NANOS, linger.lingerNanos());
        linger.observe(2400, 210, new MachineLoad(1, 0.45, 0.1), 1_200_000_000);
        assertEquals(PAUSE_NANOS, linger.lingerNanos());
        linger.observe(4000, 215, new MachineLoad(1, 0.45, 0.1), 2_000_000_000);
        linger.observe(200_000, 220, own, 60_000_000_000L);
        assertEquals(12.5e6, (double) linger.lingerNanos(), 1e3);
        linger.observe(2_000_000, 230, own, 603_000_000_000L);
        assertEquals(PAUSE_NANOS, linger.lingerNanos());
    }

    @Test
    void onSuchACoreThePauseStaysShortUntilTheNodeIsAboutToFallBehind() {
        Linger linger = afterASecond(4, true);
        linger.observePartners(DoubleStream.of(0.05));
        linger.observe(2100, 210, new MachineLoad(1, 0.9, 0), 1_050_000_000);
        assertEquals(7e6, (double) linger.lingerNanos(), 1e3);
    }

    @Test
    void aPauseThatAlreadyGathersManyEntriesGrowsOnlyWhenNoRoomIsLeft() {
        assertEquals(PAUSE_NANOS, afterASecond(4, true, 1600, new MachineLoad(1, 0.1, 0)).lingerNanos());
        assertEquals(PAUSE_NANOS, afterASecond(4, true, 1600, new MachineLoad(1, 0.3, 0.1)).lingerNanos());
        assertEquals(4 * PAUSE_NANOS, afterASecond(4, true, 1600, new MachineLoad(1, 0, 0.3)).lingerNanos());
    }

    @Test
    void aCompilerThatGivesWayIsNoReasonToWaitUnlessTheHostThrottles() {
        assertEquals(PAUSE_NANOS, afterASecond(4, true, 100, new MachineLoad(1, 0, 0, 0.5)).lingerNanos());
        assertEquals(4 * PAUSE_NANOS, afterASecond(4, true, 100, new MachineLoad(1, 0, 0.1, 0.5)).lingerNanos());
    }

    @Test
    void thePauseFollowsThePartnerWithTheLeastRoom() {
        Linger linger = afterASecond(4, true);
        linger.observePartners(DoubleStream.of(0.9, Double.NaN, 0));
        linger.observe(2100, 210, new MachineLoad(1, 0.9, 0), 1_050_000_000);
        assertEquals(4 * PAUSE_NANOS, linger.lingerNanos());
        linger.observePartners(DoubleStream.of(Double.NaN));
        linger.observe(2200, 220, new MachineLoad(1, 0.9, 0), 1_100_000_000);
        assertEquals(PAUSE_NANOS, linger.lingerNanos());
    }

    @Test
    void aLoneAppendDoesNotWaitOnAMachineThatOthersKeepBusy() {
        assertEquals(0, afterASecond(0, false, 0, new MachineLoad(1, 0, 0.3)).lingerNanos());
    }

    @Test
    void aNodeOfFourCoresSyncsFirstTooAndStretchesItsPauseLess() {
        Linger linger = new Linger(Settings.of(1, 600, 600_000, 1L << 30, 4), 0);
        for (long tick = 1; tick <= 40; tick++) {
            linger.tookBlock();
            linger.observe(1000 * tick, 0, new MachineLoad(4, tick <= 20 ? 0.9 : 0, 0), 50_000_000 * tick);
            if (tick % 20 == 0) {
                assertEquals(tick == 20 ? 2_400_000 : 3_600_000, linger.lingerNanos());
                assertTrue(linger.syncsFirst());
            }
        }
    }

    @Test
    void aCatchUpIsStillGathered() {
        assertEquals(PAUSE_NANOS, afterASecond(0, false).lingerNanos());
    }
}
