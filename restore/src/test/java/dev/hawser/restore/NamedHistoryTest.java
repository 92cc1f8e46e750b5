package dev.hawser.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Retirements;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An archive whose forks were made by recoveries, which name what they replace. */
class NamedHistoryTest {
    private final OldCluster old = new OldCluster();
    private final FaultyStore store = new FaultyStore(old.memory, old.random, _ -> {});
    private final Base shared = old.archive(0, null, 2).getLast();
    private final Base givenUp = old.archive(0, shared, 5).getLast();

    private static HistoryChoice naming(String name) {
        return new HistoryChoice(null, List.of(name), null);
    }

    private static HistoryChoice naming(LogPosition end) {
        return naming(end.hash().toString().substring(0, 16));
    }

    private ArchivedDirectory directory(HistoryChoice choice) {
        return EraChoice.read(store, old.cluster, choice);
    }

    private Cut cut(HistoryChoice choice) {
        Cut whole = new CutFinder(directory(choice), Retirements.NONE, choice, true, _ -> {}).find(0);
        assertEquals(whole.end(),
                new CutFinder(directory(choice), Retirements.NONE, choice, false, _ -> {}).find(0).end());
        return whole;
    }

    @Test
    void theLastRecoveryIsFollowedThoughTheOthersAreLongerAndLater() {
        RecoveryRecord first = old.recover(0, shared.end());
        Base second = old.archive(0, shared, 3).getFirst();
        old.recover(0, second.end());
        Base kept = old.archive(0, second, 1).getLast();
        old.histories.clear();
        old.archive(0, givenUp, 1);

        assertEquals(kept.end(), cut(HistoryChoice.NONE).end());
        assertEquals(kept.end(), cut(naming(HistoryChoice.NEWEST)).end());
        assertTrue(kept.history().replaces(first.id()));
        Restored restored = old.restore(directory(HistoryChoice.NONE), HistoryChoice.NONE, 3);
        assertEquals(kept.history(), ((ControlEntry) restored.openings().getFirst().first().body()).history());
        assertEquals(kept.end(), cut(HistoryChoice.NONE).end());
    }

    /** The cluster is lost just after it has repeated the rotation, so only the history that was given up has keys in force. */
    @Test
    void aReplacedHistoryProvesNothingAgainstTheOneThatReplacedIt() {
        old.keyEpoch = 2;
        old.archive(0, givenUp, 1);
        old.keyEpoch = 1;
        old.recover(0, shared.end());
        Base live = old.archive(0, shared, 2).getLast();
        old.retireKeys();
        assertThrows(ForkException.class, () -> cut(naming(HistoryChoice.NEWEST)));
        assertEquals(live.end(), cut(naming(live.end())).end());
        assertTrue(cut(naming(live.end())).signersRetired());
    }

    @Test
    void aRecordAloneStopsARestoreFromRevivingWhatItGaveUp() {
        String name = RecoveryRecord.name(old.recover(0, shared.end()).id());
        assertTrue(assertThrows(ForkException.class, () -> cut(HistoryChoice.NONE)).fork().contains(name));
        assertEquals(shared.end(), cut(naming(name)).end());
        assertEquals(shared.end(), cut(naming(HistoryChoice.NEWEST)).end());
        assertNull(cut(naming(name)).damage());
        assertEquals(givenUp.end(), cut(naming(givenUp.end())).end());
    }

    @Test
    void aRecordThatGaveUpNothingArchivedAsksNothing() {
        old.recover(0, givenUp.end());
        assertEquals(givenUp.end(), cut(HistoryChoice.NONE).end());
    }

    @Test
    void noClockDecidesBetweenRecoveriesThatKnewNothingOfEachOther() {
        old.recover(0, shared.end());
        Base one = old.archive(0, shared, 1).getLast();
        old.histories.clear();
        old.recoveries.clear();
        old.recover(0, shared.end());
        old.archive(0, shared, 2);
        assertThrows(ForkException.class, () -> cut(naming(HistoryChoice.NEWEST)));
        assertEquals(one.end(), cut(naming(one.end())).end());
    }

    @Test
    void aClusterThatServesAReplacedHistoryDoesNotVerify() {
        old.recover(0, shared.end());
        old.archive(0, shared, 1);
        assertThrows(ForkException.class, () -> cut(new HistoryChoice(null, List.of(),
                new HistoryChoice.Live(old.directory.position(), Map.of(0, givenUp.end().index())))));
    }

    @Test
    void aRecordThatIsDamagedOrForgedIsDamage() {
        old.catalog.put(RecoveryRecord.NONE
                .fork(0, new RecoveryRecord.Fork(new Id128(1, 1), shared.end()), List.of(), OldCluster.NODES)
                .signed(old.cluster, 0, SigningKey.generate(old.random)), old.random);
        assertTrue(cut(HistoryChoice.NONE).damage().contains("no authority"));
        old.recover(Shards.DIRECTORY, old.directory.position());
        old.memory.objects()
                .forEach((name, bytes) -> bytes[3] ^= (byte) (name.contains("recoveries/directory") ? 1 : 0));
        assertTrue(directory(HistoryChoice.NONE).damage().contains("recoveries/directory"));
    }

    @Test
    void aRetiredAuthoritysRecordEmptiesNoShardAndNoDirectory() {
        old.retireAuthority();
        Base last = old.archive(0, givenUp, 1).getLast();
        old.recover(0, LogPosition.origin(old.cluster, 0));
        assertEquals(last.end(), cut(naming(HistoryChoice.NEWEST)).end());
        assertTrue(cut(HistoryChoice.NONE).forks().getFirst().contains("signed by retired keys"));

        old.recover(Shards.DIRECTORY, old.directory.position(2));
        assertTrue(assertThrows(ForkException.class, () -> directory(naming(HistoryChoice.NEWEST))).fork()
                .contains("signed by retired keys"));
    }

    @Test
    void theDirectoryIsChosenByTheSameRules() {
        LogPosition from = old.directory.position();
        IntStream.range(0, 3).forEach(_ -> old.order(new Change.Remark("given up")));
        old.putBack(from.index());
        old.recover(Shards.DIRECTORY, from);
        assertThrows(ForkException.class, () -> directory(HistoryChoice.NONE));
        assertEquals(from, directory(naming(HistoryChoice.NEWEST)).directory().position());

        old.elect();
        assertEquals(old.directory.position(), directory(HistoryChoice.NONE).directory().position());
        old.restore(directory(HistoryChoice.NONE), HistoryChoice.NONE, 3);
        assertEquals(old.histories.get(Shards.DIRECTORY), directory(HistoryChoice.NONE).history());
    }

    /** A cursor from the other branch has the same history's name, and shares less than the cut. */
    @Test
    void aRestoreThatChoosesAmongNamesakesSaysThatItsCutIsNotWhereTheyParted() {
        old.raiseLevel(Build.FOURTH_LEVEL);
        HistoryChoice choice = naming(old.archive(0, shared, 2).getLast().end());
        Restored restored = old.restore(directory(choice), choice, 3);
        assertFalse(((ControlEntry) restored.openings().getFirst().first().body()).history().forks().getLast().exact());
        assertEquals(RecoveryRecord.NONE, ((ControlEntry) restored.openings().getLast().first().body()).history());
    }
}
