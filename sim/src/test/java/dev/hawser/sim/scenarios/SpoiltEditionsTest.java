package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.PurgeRecordsTest.progress;
import static dev.hawser.sim.scenarios.PurgeRecordsTest.purge;
import static dev.hawser.sim.scenarios.WipesTest.markedObjects;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.archive.store.FaultyStore.Fault;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The command's whole sequence, with a store that refuses, loses or spoils what the purge rewrites. */
class SpoiltEditionsTest {
    @ParameterizedTest
    @EnumSource(names = {"FULL", "LOST_WRITE", "BAD_WRITE"})
    void nothingIsGoneUntilAnotherPurgeHasWrittenThem(Fault fault) {
        Archiving.playKeeping((s, archivist) -> {
            WipesTest.markAndArchive(s, archivist);
            new Removing(s).erase(Stage.STREAM);
            assertNotNull(purge(s,
                    (_, step) -> s.world.archive.set(fault, step.matches("put purged/0/\\w+-\\d+/\\w+") ? 1 : 0)));
            s.world.archive.heal();
            assertNotEquals(0, progress(s).begun());
            assertEquals(0, progress(s).gone());
            assertNotEquals(List.of(), markedObjects(s), "an original stays until its edition is sound");

            assertNull(purge(s, (_, _) -> {}));
            assertEquals(progress(s).begun(), progress(s).gone());
            assertEquals(List.of(), markedObjects(s));
        });
    }
}
