package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.play;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Only a leader archives, so one node's lost mount must not stop its shards' archiving. */
class LeaderWithoutStoreTest {
    @ParameterizedTest
    @EnumSource(names = {"DOWN", "FULL"})
    void itHandsItsShardsOverUntilItHasTheStoreAgain(Fault fault) {
        play(s -> {
            Archiving.trimAll(s, 1);
            Machine home = s.leader(members(s));
            home.ownStore = new FaultyStore(s.world.archive, s.world.dice, _ -> {}).set(fault, 1);
            commit(s, s.newAppend());
            long last = s.committed(home);
            s.within(30 * SECOND, "the others trim",
                    () -> members(s).stream().filter(member -> trimmed(member) >= last).count() == 2);
            s.never(60 * SECOND, "it leads", () -> s.anyLeads(home));
            home.ownStore = null;
            s.within(10 * SECOND, "it leads again", () -> s.anyLeads(home));
        });
    }

    /** Its peers lead nothing, so they have met no trouble. */
    @ParameterizedTest
    @EnumSource(names = {"DOWN", "FULL"})
    void anOutageThatAllShareMovesNothing(Fault fault) {
        play(s -> {
            Archiving.trimAll(s, 1);
            Machine home = s.leader(members(s));
            s.world.archive.set(fault, 1);
            commit(s, s.newAppend());
            s.never(40 * SECOND, "it hands over", () -> !s.anyLeads(home));
            s.world.archive.heal();
            s.never(20 * SECOND, "it hands over", () -> !s.anyLeads(home));
        });
    }

    /** Restarted members tell by that that it is the wrong bucket. */
    @Test
    void aTrialWritesNothingToAStoreThatIsEmpty() {
        play(s -> {
            Archiving.trimAll(s, 1);
            Machine home = s.leader(members(s));
            MemoryStore empty = new MemoryStore();
            s.nodes.forEach(node -> node.ownStore = new FaultyStore(empty, s.world.dice, _ -> {}));
            home.ownStore = new FaultyStore(empty, s.world.dice, _ -> {}).set(Fault.DOWN, 1);
            commit(s, s.newAppend());
            s.within(30 * SECOND, "its peers' trials pass", () -> !s.anyLeads(home));
            assertEquals(List.of(), empty.list("probes/", ""));
            s.nodes.forEach(node -> node.ownStore = null);
            s.endChecks();
        });
    }
}
