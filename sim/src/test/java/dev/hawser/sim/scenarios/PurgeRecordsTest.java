package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.playKeeping;
import static dev.hawser.sim.scenarios.WipesTest.markAndArchive;
import static dev.hawser.sim.scenarios.WipesTest.markedObjects;
import static dev.hawser.sim.scenarios.WipesTest.objects;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Key;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.purge.Purge;
import dev.hawser.archive.purge.PurgeMarks;
import dev.hawser.archive.purge.ShardPurge;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.PurgeOrders;
import dev.hawser.protocol.log.PurgeProgress;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.faults.PurgeCommand;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The command's whole sequence, beside what a store, a leader or another purge can do to it. */
class PurgeRecordsTest {
    private static final PurgeCommand.Pace STEADILY = (_, _) -> {};
    private static final String BODIES = "shards/0/\\w+-1";

    @Test
    void aForgedMarkOfTheSweptBaseStopsNoRepair() {
        playErased(s -> {
            assertNull(purge(s, (_, step) -> {
                if (step.equals("wipe")) {
                    PurgeMarks.pointAt(objects(s), newestBase(s));
                    Archiving.objects(s).keySet().removeIf(name -> name.matches(BODIES));
                }
            }));
            assertEquals(List.of(), markedObjects(s));
        });
    }

    @Test
    void noMarkCallsAnythingGone() {
        playErased(s -> {
            assertNotNull(purge(s, (_, step) -> {
                if (step.startsWith("delete")) {
                    throw new PurgeCommand.Stopped("killed");
                }
            }));
            assertNotEquals(0, progress(s).begun());
            assertEquals(0, progress(s).gone());
            assertNull(purge(s, STEADILY));
            assertEquals(progress(s).begun(), progress(s).gone());
        });
    }

    @Test
    void onlyAnAdminsRecordOfThisHistoryAndPlaceCommits() {
        playErased(s -> {
            Hash place = s.world.history.directory().archivePlace();
            PurgeRecord sound = ShardPurge.begun(newestBase(s), 1, place);
            String admin = s.world.keys.adminKey();
            assertFalse(commits(s, sound, new Removing(s).eraser));
            for (PurgeRecord record : List.of(ShardPurge.begun(newestBase(s), 1, Hash.ZERO),
                    new PurgeRecord(PurgeRecord.Stage.BEGUN, 1, Id128.ZERO, 1, Hash.ZERO, place, Hash.ZERO, 0),
                    new PurgeRecord(PurgeRecord.Stage.BEGUN, 0, new Id128(1, 2), 1, Hash.ZERO, place, Hash.ZERO, 0),
                    new PurgeRecord(PurgeRecord.Stage.GONE, 0, Id128.ZERO, 1, Hash.ZERO, place, Hash.ZERO, 0))) {
                assertFalse(commits(s, record, admin), record::toString);
            }
            assertFalse(commits(s, PurgeOrders.ofLostTenant(new Removing(s).tenant().id(), Stage.TENANT), admin));
            s.world.purgeOrders.add(sound);
            assertTrue(commits(s, sound, admin));
        });
    }

    /** Or one that began before the level had records, and is paused before its claim. The store then loses the later one's mark. */
    @ParameterizedTest
    @ValueSource(ints = {Build.FOURTH_LEVEL, Build.FIFTH_LEVEL})
    void oneThatIsPausedAtItsUploadBringsNothingBack(int level) {
        String pause = level == Build.FOURTH_LEVEL ? "put .*/claim-.*" : "put purged/0/\\w+-1/\\w+";
        playKeeping(level, (s, archivist) -> {
            Archiving.commit(s, new Request.Append(s.key, Stage.TENANT, "first", 0, s.newAppend().events()));
            markAndArchive(s, archivist);
            new Removing(s).erase("first");
            AtomicBoolean isPaused = new AtomicBoolean();
            AtomicBoolean goesOn = new AtomicBoolean();
            PurgeCommand slow = new PurgeCommand(s.world, false, (command, step) -> {
                while (step.matches(pause) && !goesOn.get()) {
                    isPaused.set(true);
                    command.sleep(SECOND);
                }
            }, () -> {});
            s.within(120 * SECOND, "it is about to upload", isPaused::get);
            s.operator.raiseLevel();
            s.recover();
            new Removing(s).erase(Stage.STREAM);
            assertNull(purge(s, STEADILY));

            Archiving.objects(s).keySet().removeIf(name -> name.contains("/begun/"));
            goesOn.set(true);
            s.within(120 * SECOND, "it ends", slow::hasEnded);
            assertNotNull(slow.trouble());
            assertEquals(List.of(), markedObjects(s));
        });
    }

    @Test
    void nothingIsGoneUntilAMoveHasEndedNorAfterTheWayBack() {
        playErased(s -> {
            assertNull(purge(s, STEADILY));
            Removing removing = new Removing(s);
            for (ArchiveLocation next : List.of(ArchiveLocation.folder("/new"), ArchiveLocation.folder("/archive"))) {
                assertNull(removing.order(new Change.SetArchive(next)));
                s.run(3 * SECOND);
                assertEquals(0, progress(s).gone());
                assertNotNull(purge(s, (_, step) -> {
                    if (step.equals("probe")) {
                        s.operator.order(new Change.EndArchiveMove(next));
                    }
                }));
                assertEquals(0, progress(s).gone());
                assertNull(purge(s, STEADILY));
                assertNotEquals(0, progress(s).gone());
            }
        });
    }

    /** Each try delays a later step of the leader's job. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void aDeposedLeadersUploadIsAwaited(int steps) {
        playKeeping((s, _) -> {
            Archiving.commit(s, new Request.Append(s.key, Stage.TENANT, Stage.STREAM, Request.Append.ANY_VERSION,
                    List.of(Event.binary(WipesTest.MARKER, "", new byte[1]))));
            Removing removing = new Removing(s);
            Boot leader = s.leader(s.nodes).boot();
            var _ = leader.engine().archiveFlush(0);
            s.until("it marks the volume's end",
                    () -> s.world.history.log(0).getLast().entry.body() instanceof ControlEntry);
            leader.delayArchiveTask(steps, 40 * SECOND);
            s.run(SECOND);
            leader.pause(true);
            s.run(5 * SECOND);
            s.until("another leads",
                    () -> s.nodes.stream().anyMatch(node -> !leader.equals(node.boot()) && node.boot().leads(0)));
            Machine next = s.nodes.stream().filter(node -> !leader.equals(node.boot()) && node.boot().leads(0))
                    .findFirst().orElseThrow();
            assertInstanceOf(Reply.Erased.class, s.ask(next, removing.signed(removing.eraser, Stage.STREAM)));
            // Or it would lead again, and the purge would wait for its next volume.
            s.operator.move(0, Stage.ids(s.b, s.c, s.d));
            leader.pause(false);
            s.untilMoved(s.b, s.c, s.d);
            s.run(3 * SECOND);

            for (int tries = 0; purge(s, STEADILY) != null; tries++) {
                assertTrue(tries < 5);
            }
            s.run(45 * SECOND);
            assertEquals(List.of(), markedObjects(s));
        });
    }

    @Test
    void anOldDiskWritesNothingBackThoughTheStoreHasLostTheMark() {
        playKeeping((s, archivist) -> {
            markAndArchive(s, archivist);
            PurgesTest.assertThatAnOldDiskWritesNothingBack(s, () -> {
                new Removing(s).erase(Stage.STREAM);
                assertNotNull(purge(s, STEADILY));
                Archiving.objects(s).keySet().removeIf(name -> name.contains("/begun/"));
            });
        });
    }

    /** Only the leader and the removed node have signed the base, and no log takes an entry that lacks its events. */
    @Test
    void aMemberThatMissedThePurgeCatchesUpThoughNoBaseCanBeProved() {
        playKeeping((s, archivist) -> {
            Machine leader = s.leader(s.nodes);
            List<Machine> others = Archiving.followers(s);
            others.getFirst().kill();
            markAndArchive(s, archivist);
            new Removing(s).erase(Stage.STREAM);
            assertNotNull(purge(s, STEADILY));
            long last = s.last(leader).index();

            s.dam(Message.BaseOffer.class, others.getFirst());
            others.getFirst().start();
            s.run(3 * SECOND);
            others.getLast().kill();
            s.operator.order(Change.RemoveNode.byForce(others.getLast().node));
            s.run(60 * SECOND);
            KnownBug.shows("it stays behind",
                    () -> assertTrue(s.last(others.getFirst()).index() >= last, "it stays behind"));
            s.endsDown();
        });
    }

    @Test
    void aTenantWhoseNameEndsAsALostOnesIsDeleted() {
        playKeeping((s, _) -> {
            String name = "acme (lost)";
            Removing removing = new Removing(s);
            s.operator.createTenant(name, 1, _ -> {});
            s.recover();
            assertNull(removing.order(new Change.DeleteTenant(name)));
            s.until("the shard has the deletion", () -> !removing.committed(Removal.class).isEmpty());
        });
    }

    @Test
    void aDeletionThatTheShardLacksIsNotGone() {
        playKeeping((s, archivist) -> {
            markAndArchive(s, archivist);
            s.dam(Message.ApprovalRequest.class, s.nodes.toArray(Machine[]::new));
            assertNull(new Removing(s).order(new Change.DeleteTenant(Stage.TENANT)));
            assertTrue(String.valueOf(purge(s, STEADILY)).contains("yet to carry out the deletion"));
        });
    }

    /** The recovery goes on from before the stream's event and its erasure, which it does not keep. */
    private static void loseAnErasure(Stage s, Archivist archivist) {
        s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
        s.recover();
        Removing removing = new Removing(s);
        archivist.flushAll();
        s.run(2 * SECOND);
        List<Runnable> copies = Stream.of(s.a, s.b, s.c).map(Machine::copyWithBundle).toList();
        markAndArchive(s, archivist);
        removing.erase(Stage.STREAM);
        s.endChecks();
        s.endsDown();
        copies.forEach(Runnable::run);
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
        assertNotNull(new Salvager(s.world, s.operator, true, List.of()).recover(0));
        s.run(5 * SECOND);
    }

    /** As for a tenant that was made after the copies, or an expiry of events from after them. */
    @Test
    void aRemovalThatOnlyALostHistoryHasIsPurgedToo() {
        playKeeping((s, archivist) -> {
            loseAnErasure(s, archivist);
            assertTrue(String.valueOf(purge(s, STEADILY)).contains("--drop-lost-history"));
            assertNotEquals(List.of(), markedObjects(s));
            assertNull(purge(s, Purge.Drops.LOST_HISTORY, STEADILY));
            assertEquals(List.of(), markedObjects(s));
            assertNull(purge(s, STEADILY));
        });
    }

    /** A deletion that is on its way cannot be called back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldStopsADropThatIsUnderWay(boolean isAtTheLastEvents) {
        playKeeping((s, archivist) -> {
            loseAnErasure(s, archivist);
            List<String> lost = markedObjects(s);
            AtomicBoolean isPaused = new AtomicBoolean();
            AtomicBoolean goesOn = new AtomicBoolean();
            PurgeCommand drop = new PurgeCommand(s.world, true, (command, step) -> {
                while (step.startsWith(isAtTheLastEvents ? "delete " + lost.getLast() : "delete ") && !goesOn.get()) {
                    isPaused.set(true);
                    command.sleep(SECOND);
                }
            }, () -> {});
            s.within(120 * SECOND, "it is about to delete", isPaused::get);
            List<String> held = markedObjects(s);
            assertNull(new Removing(s).order(new Change.PlaceHold(Stage.TENANT, new Id128(1, 2), "")));
            goesOn.set(true);
            s.within(120 * SECOND, "it ends", drop::hasEnded);

            Executable allStay = () -> assertEquals(held, markedObjects(s), "held objects");
            if (isAtTheLastEvents) {
                KnownBug.shows("held objects", allStay);
            } else {
                assertDoesNotThrow(allStay);
                assertTrue(String.valueOf(drop.trouble()).contains("there is a hold"), drop::trouble);
                assertTrue(String.valueOf(purge(s, Purge.Drops.LOST_HISTORY, STEADILY)).contains("there is a hold"));
                assertDoesNotThrow(allStay, "the next purge judges what is half deleted");
            }
        });
    }

    /** The chain that said whose events a volume has is deleted first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneOnATenantWithNoLostEventsStopsNone(boolean isAfterAChain) {
        playKeeping((s, archivist) -> {
            loseAnErasure(s, archivist);
            Removing removing = new Removing(s);
            assertNull(removing.order(new Change.CreateTenant("idle", new Id128(1, 3), 1, 0)));
            AtomicBoolean isPaused = new AtomicBoolean();
            AtomicBoolean goesOn = new AtomicBoolean();
            PurgeCommand drop = new PurgeCommand(s.world, Purge.Drops.LOST_HISTORY, (command, step) -> {
                while ((isAfterAChain ? step.matches("delete " + Archiving.VOLUME) : step.equals("probe"))
                        && !goesOn.get()) {
                    isPaused.set(true);
                    command.sleep(SECOND);
                }
            }, () -> {});
            s.within(120 * SECOND, "it has come so far", isPaused::get);
            assertNull(removing.order(new Change.PlaceHold("idle", new Id128(1, 2), "")));
            goesOn.set(true);
            s.within(120 * SECOND, "it ends", drop::hasEnded);

            Executable theNextEnds = () -> assertNull(purge(s, Purge.Drops.LOST_HISTORY, STEADILY));
            if (isAfterAChain) {
                KnownBug.shows("there is a hold", theNextEnds);
            } else {
                assertDoesNotThrow(theNextEnds);
            }
        });
    }

    @Test
    void alsoIfAMovesFirstCopyHasTakenItAlong() {
        playKeeping((s, archivist) -> {
            loseAnErasure(s, archivist);
            Map<String, byte[]> firstCopy = Map.copyOf(Archiving.objects(s));
            assertNull(purge(s, Purge.Drops.LOST_HISTORY, STEADILY));
            firstCopy.forEach(Archiving.objects(s)::putIfAbsent);
            ArchiveLocation next = ArchiveLocation.folder("/new");
            s.operator.order(new Change.SetArchive(next));
            s.run(3 * SECOND);
            s.operator.order(new Change.EndArchiveMove(next));
            s.run(3 * SECOND);
            assertNull(purge(s, Purge.Drops.LOST_HISTORY, STEADILY));
            assertEquals(List.of(), markedObjects(s));
        });
    }

    private static void playErased(Consumer<Stage> script) {
        playKeeping((s, archivist) -> {
            markAndArchive(s, archivist);
            new Removing(s).erase(Stage.STREAM);
            script.accept(s);
        });
    }

    /** Returns why it did not exit with 0, or null. */
    static String purge(Stage s, PurgeCommand.Pace pace) {
        return purge(s, Purge.Drops.NOTHING, pace);
    }

    static String purge(Stage s, Purge.Drops drops, PurgeCommand.Pace pace) {
        PurgeCommand command = new PurgeCommand(s.world, drops, pace, () -> {});
        s.within(300 * SECOND, "the purge ends", command::hasEnded);
        return command.trouble();
    }

    private static Base newestBase(Stage s) {
        return objects(s).base(s.world.history.log(0).reversed().stream()
                .flatMap(fact -> Stream
                        .ofNullable(fact.entry.body() instanceof ControlEntry control ? control.archived() : null))
                .findFirst().orElseThrow().statement().base());
    }

    static PurgeProgress progress(Stage s) {
        CompletableFuture<PurgeProgress> answer = s.leader(s.nodes).boot().engine().purgeProgress(0);
        s.until("it answers", answer::isDone);
        return answer.join();
    }

    private static boolean commits(Stage s, Ruling record, String key) {
        CompletableFuture<Void> done = s.leader(s.nodes).boot().engine().commitPurge(0, record,
                PurgeOrders.sign(record, Key.parse(key), s.world.cluster(), 0));
        s.until("it answers", done::isDone);
        return !done.isCompletedExceptionally();
    }
}
