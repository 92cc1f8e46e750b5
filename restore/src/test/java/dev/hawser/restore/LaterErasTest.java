package dev.hawser.restore;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.PurgeMarks;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An archive in which a restore has begun another era. */
class LaterErasTest {
    private final OldCluster old = new OldCluster();

    private ArchivedDirectory directory(HistoryChoice choice) {
        return EraChoice.read(old.memory, old.cluster, choice);
    }

    private Restored restore(HistoryChoice choice) {
        return old.restore(directory(choice), choice, 3);
    }

    private void requireCurrent() {
        new StoreGate(old.catalog, old.directory, new Proofs(old.directory), _ -> {}).requireCurrent();
    }

    @Test
    void itIsFoundWithoutItsGenesisAndAStrayObjectBeginsNone() {
        Catalog era = new Catalog(old.memory, restore(HistoryChoice.NONE).directory().eras().term());
        assertTrue(old.memory.objects().keySet().removeIf(name -> name.startsWith("genesis/" + era.name())));
        new Catalog(old.memory, 3 * era.era()).putParting(new byte[1], old.random);
        assertEquals(era, directory(HistoryChoice.NONE).catalog());
    }

    @Test
    void theOldClusterGetsNoAnswerOnceTheNewOneHasRun() {
        Restored restored = restore(HistoryChoice.NONE);
        requireCurrent();
        old.elect(restored);
        assertTrue(assertThrows(StoreException.class, this::requireCurrent).getMessage()
                .contains("a restore has replaced"));
    }

    @Test
    void oneThatARetiredAuthorityBeganStopsNothing() {
        Restored stolen = restore(HistoryChoice.NONE);
        old.retireAuthority();
        old.elect(stolen);
        assertDoesNotThrow(this::requireCurrent);
    }

    @Test
    void itsPurgeCountsForACutOfTheEraBefore() {
        Base first = old.archive(0, null, 2).getFirst();
        PurgeMarks.pointAt(new ShardObjects(old.memory, old.cluster, 0),
                old.archive(restore(HistoryChoice.NONE), 0).getLast());
        old.memory.objects().remove(old.volumeOf(first));
        HistoryChoice older = new HistoryChoice(0, List.of(), null);
        assertTrue(new CutFinder(directory(older), Retirements.NONE, older, true, _ -> {}).find(0).isEmptied());
    }

    /** Below level 5, the orders about a tenant's rules take the same ids in every history. */
    @Test
    void anotherOrderUnderAKnownIdShowsThatTheOldClusterWentOn() {
        Id128 id = new Id128(1, 1);
        long before = old.directory.version();
        old.order(id, new Change.Remark("one"));
        restore(HistoryChoice.NONE);
        old.putBack(before);
        old.order(id, new Change.Remark("another"));
        assertTrue(assertThrows(RestoreException.class, () -> directory(HistoryChoice.NONE)).getMessage()
                .contains("era 0 has entries"));
    }

    @Test
    void theRunningClusterIsNotAskedAgainAboutOneThatItsRestorePassedOver() {
        restore(HistoryChoice.NONE);
        LogPosition running = restore(new HistoryChoice(0, List.of(), null)).directory().position();
        assertThrows(RestoreException.class, () -> directory(HistoryChoice.NONE));
        assertEquals(running, directory(new HistoryChoice(null, List.of(), new HistoryChoice.Live(running, Map.of())))
                .directory().position());
    }
}
