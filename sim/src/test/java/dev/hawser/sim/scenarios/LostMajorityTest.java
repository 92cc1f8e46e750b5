package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.Simulation;
import dev.hawser.sim.checks.Check;
import dev.hawser.sim.faults.Operator;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The manual's recoveries, after a majority's disks are emptied or put back. Each play ends with an order and an append. */
class LostMajorityTest {
    private static final Shape THREE_OF_FIVE = Shape.plain(5, 3, 1);

    private static List<Machine> directoryMembers(Stage s) {
        return s.world.history.directory().topology().placement(DIRECTORY).current().stream().map(s.world::machine)
                .toList();
    }

    private static void revokeTheKey(Stage s) {
        s.operator.revokeCredential(s.key);
        s.until("every node that runs has heard", () -> s.network.running().stream()
                .allMatch(boot -> boot.engine().directory().unrevoked(s.key) == null));
        s.run(SECOND);
    }

    private static void loseAndAccept(Stage s, int shard, List<Machine> lost) {
        lost.forEach(Machine::wipe);
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
        s.acceptLoss(shard);
    }

    /** The last member has missed the order, or has lost its disk as well. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDirectoryGoesOnFromTheOrdersThatOtherNodesHave(boolean allAreLost) {
        Stage.play(THREE_OF_FIVE, s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.c, s.d, s.e));
            s.operator.move(0, Stage.ids(s.a, s.b, s.c));
            s.recover();
            s.c.kill();
            revokeTheKey(s);
            s.world.history.acceptLoss(DIRECTORY, s.world.history.log(DIRECTORY).size());
            loseAndAccept(s, DIRECTORY, allAreLost ? List.of(s.c, s.d, s.e) : List.of(s.d, s.e));
            s.recover();
            s.nodes.forEach(node -> assertNull(node.boot().engine().directory().unrevoked(s.key)));

            // A later member takes the entries under their new seals.
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.c));
        });
    }

    @Test
    void copiesOfTwoTimesGoOnFromTheLater() {
        Stage.play(THREE_OF_FIVE, s -> {
            List<Machine> members = directoryMembers(s);
            List<Runnable> putBacks = members.stream().map(Machine::copyWithBundle).toList();
            revokeTheKey(s);
            s.world.history.acceptLoss(DIRECTORY, s.world.history.log(DIRECTORY).size());
            s.nodes.forEach(Machine::kill);
            putBacks.forEach(Runnable::run);
            members.forEach(Machine::start);
            s.run(SECOND);
            s.nodes.forEach(Machine::start);
            s.recover();
            s.nodes.forEach(node -> assertNull(node.boot().engine().directory().unrevoked(s.key)));
        });
    }

    /** The members go on from their old logs, which breaks every rule of one order, and only then hear of the rest. */
    @Test
    void aLogThatWentOnWithoutThoseOrdersIsMadeAgain() {
        Stage.play(THREE_OF_FIVE, s -> {
            List<Machine> members = directoryMembers(s);
            List<Runnable> putBacks = members.stream().map(Machine::copyWithBundle).toList();
            revokeTheKey(s);
            s.recover();
            s.endChecks();
            s.nodes.forEach(Machine::kill);
            putBacks.forEach(Runnable::run);
            Stage.Dam deltas = s.dam((_, _, message) -> message instanceof Message.Cosignature);
            members.forEach(Machine::start);
            s.until("the members have gone on",
                    () -> members.stream().allMatch(node -> node.boot().engine().replica(DIRECTORY).answers()));
            s.nodes.forEach(Machine::start);
            s.until("they have the order", () -> members.stream()
                    .allMatch(node -> node.boot().engine().directory().unrevoked(s.key) == null));
            deltas.remove();
        });
    }

    @Test
    void aShardGoesOnFromACopyThatMissedAMove() {
        Stage.play(Shape.plain(6, 3, 1), s -> {
            Machine f = s.nodes.get(5);
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.e, f));
            s.recover();
            Reply.Appended kept = s.commit();
            s.settle();
            long end = s.last(s.c).index();
            s.c.kill();
            s.moveAndWait(s.b, s.d, s.c);
            s.until("A has deleted its replica",
                    () -> s.a.boot().store().slot(0, 1) == null && s.a.boot().store().isIdle());
            s.nodes.forEach(Machine::kill);
            s.world.history.acceptLoss(0, end);
            // The lost terms are used again.
            s.endChecks();
            Check.installAll(s.world);
            loseAndAccept(s, 0, List.of(s.b, s.d));
            assertEquals(kept.version(), s.read(s.d, kept.token()).head());
        });
    }

    /** Every node gets back a copy from before the move, but for G, which only knows of it. */
    @Test
    void aFormerMemberKeepsTheLastCopyUntilTheShardIsRecalledAndHasMovedAgain() {
        Stage.play(Shape.plain(7, 3, 1), s -> {
            Machine f = s.nodes.get(5);
            Machine g = s.nodes.get(6);
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.d, g));
            s.recover();
            Reply.Appended kept = s.commit();
            s.settle();
            long end = s.last(s.a).index();
            List<Runnable> putBacks = s.allBut(g).stream().map(Machine::copyWithBundle).toList();
            s.moveAndWait(s.d, s.e, f);
            s.run(3 * SECOND);
            s.nodes.forEach(Machine::kill);
            s.world.history.acceptLoss(0, end);
            s.world.history.acceptLoss(DIRECTORY, s.world.history.log(DIRECTORY).size());
            s.endChecks();
            putBacks.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            s.run(15 * SECOND);
            assertNull(s.replica(s.b));
            assertEquals(end, s.report(s.b).formerReplicas().getFirst().last());

            s.acceptLoss(0);
            s.until("the former members have let go", () -> s.replica(s.d) != null && s.replica(s.d).answers()
                    && s.replica(s.a) == null && s.replica(s.b) == null);
            s.run(3 * SECOND);
            assertEquals(List.of(), s.report(s.a).formerReplicas());
            assertEquals(kept.version(), s.read(s.d, kept.token()).head());
        });
    }

    /** The lost disks are a majority, and the fifth member stays away. */
    @Test
    void aRecoveryGoesOnFromTheBestCopyThatRuns() {
        Stage.play(s -> {
            Reply.Appended kept = s.commit();
            s.settle();
            List<Machine> lost = List.of(s.a, s.b, s.c);
            s.nodes.forEach(Machine::kill);
            lost.forEach(Machine::wipe);
            s.allBut(s.e).forEach(Machine::start);
            s.run(5 * SECOND);
            s.acceptLoss(DIRECTORY);
            s.acceptLoss(0);
            assertEquals(kept.version(), s.read(s.a, null).head());
        });
    }

    /** The vouch is meant for another shard of those nodes. D has missed an append, and E is away. */
    @Test
    void emptiedDisksThatAreVouchedForProveNoReadFresh() {
        Stage.play(s -> {
            List<Machine> lost = List.of(s.b, s.c);
            s.dam((_, to, message) -> to == s.d.node && message instanceof Message.ForShard shard && shard.shard() == 0
                    && !(message instanceof Message.Ack));
            s.dam((from, to, message) -> from.node() == s.a.node && to == s.d.node && message instanceof Message.Ack);
            s.dam((_, to, message) -> to == s.d.node && message instanceof Message.Entries);
            s.e.kill();
            s.commit(s.a);
            s.dam((_, to, message) -> Stage.ids(s.b, s.c).contains(to)
                    && (message instanceof Message.Append || message instanceof Message.Entries
                            || message instanceof Message.Copy));
            lost.forEach(Machine::kill);
            lost.forEach(Machine::wipe);
            lost.forEach(Machine::start);
            s.run(5 * SECOND);

            lost.forEach(node -> s.operator.vouch(node.boot()));
            s.run(SECOND / 10);
            assertInstanceOf(Reply.Failure.class, s.ask(s.d, s.newRead(null)));
        });
    }

    @Test
    void lostDisksWithTheirFirstBootMarkersDoNotPassForNewOnes() {
        Stage.play(THREE_OF_FIVE, s -> {
            s.c.kill();
            s.commit(s.a);
            s.a.restoreFirstBoot();
            s.b.restoreFirstBoot();
            s.nodes.forEach(Machine::start);
            s.never(10 * SECOND, "a leader without the last event", () -> s.anyLeads(s.a, s.b, s.c));
            assertEquals(RecoveryStatus.EMPTY, s.replica(s.a).incarnation().recoveryStatus());
            s.endsDown();
        });
    }

    /** A node that hears from the directory also knows that the shard has begun. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noWordMakesThemCountWhileAMemberIsAway(boolean hearOfTheDirectory) {
        Stage.play(THREE_OF_FIVE, s -> {
            s.c.kill();
            if (!hearOfTheDirectory) {
                s.isolate(s.a, s.b);
            }
            List<Machine> rebuilt = List.of(s.a, s.b);
            rebuilt.forEach(Machine::restoreFirstBoot);
            rebuilt.forEach(Machine::start);
            s.run(5 * SECOND);
            rebuilt.forEach(machine -> s.operator.declareLost(s.c.node, machine.boot()));
            s.never(10 * SECOND, "a leader after `node lost`", () -> s.anyLeads(s.a, s.b));
            rebuilt.forEach(machine -> s.operator.vouch(machine.boot()));
            s.never(10 * SECOND, "a leader after a vouch", () -> s.anyLeads(s.a, s.b));
            assertTrue(rebuilt.stream().map(s::replica)
                    .noneMatch(replica -> replica.incarnation().recoveryStatus() == RecoveryStatus.VOUCHED));
            s.endsDown();
        });
    }

    @ParameterizedTest
    @CsvSource({"5, false", "5, true", "4, false", "4, true"})
    void aShardWhoseMembersAreAllRebuiltWaitsForARecovery(int level, boolean areCutOff) {
        Stage.playAtLevel(level, Shape.plain(6, 3, 1), s -> {
            List<Machine> rebuilt = List.of(s.a, s.b, s.c);
            s.operator.move(DIRECTORY, Stage.ids(s.d, s.e, s.nodes.getLast()));
            s.recover();
            s.endChecks();
            s.endsDown();
            s.world.history.acceptLoss(0, 0);
            rebuilt.forEach(Machine::restoreFirstBoot);
            if (areCutOff) {
                // Those would begin a directory too, and so a cluster with no tenants.
                s.assume(!Stage.ids(s.a, s.b, s.c).containsAll(s.world.keys.genesis().voters(DIRECTORY)));
                s.isolate(s.a, s.b, s.c);
            }
            rebuilt.forEach(Machine::start);
            s.never(10 * SECOND, "it begins from nothing", () -> s.anyLeads(s.a, s.b, s.c));
            s.network.heal();
            s.never(10 * SECOND, "it begins from nothing", () -> s.anyLeads(s.a, s.b, s.c));
            s.acceptLoss(0);
            assertEquals(1, s.commit().version());
        });
    }

    /** Only the directory's record shows that this one has begun. */
    @Test
    void soDoesOneThatHasNoTenant() {
        Stage.play(Shape.plain(6, 3, 2), s -> {
            s.assume(s.world.history.directory().tenants().stream().noneMatch(tenant -> tenant.shards().contains(1)));
            Map<Boolean, List<Machine>> byMembership = s.nodes.stream().collect(
                    Collectors.partitioningBy(node -> s.world.keys.genesis().voters(1).contains(node.node)));
            List<Machine> rebuilt = byMembership.get(true);
            List<Integer> others = Stage.ids(byMembership.get(false).toArray(Machine[]::new));
            s.operator.move(DIRECTORY, others);
            s.operator.move(0, others);
            s.run(SECOND);
            s.settle();
            s.endChecks();
            s.endsDown();
            s.world.history.acceptLoss(1, 0);
            rebuilt.forEach(Machine::restoreFirstBoot);
            rebuilt.forEach(Machine::start);
            s.never(10 * SECOND, "it begins from nothing", () -> rebuilt.stream()
                    .map(node -> node.boot().engine().replica(1)).anyMatch(each -> each != null && each.leads()));
        });
    }

    /** Its nodes see the same bytes as rebuilt ones. The operator's own orders would wait for the shard. */
    @Test
    void belowTheFifthLevelOneThatGetsATenantBeforeItsFirstStartNeedsARecoveryToo() {
        World world = new World(new Dice(1), Shape.plain(6, 3, 2), null);
        assertNull(Simulation.judge(1, world, () -> {
            Operator operator = new Operator(world);
            List<Integer> directory = world.keys.genesis().voters(DIRECTORY);
            int late = world.keys.genesis().voters(0).stream().anyMatch(directory::contains) ? 1 : 0;
            directory.forEach(node -> world.machine(node).start());
            operator.raiseLevel(Build.FOURTH_LEVEL);
            assertTrue(world.scheduler.runUntil(operator::isIdle, 20 * SECOND));
            byte[] order = operator.sign(new SignedCommand(new Id128(1, 1), "operator", 0,
                    List.of(new Change.CreateTenant("acme", new Id128(2, 2), 2, 0))));
            world.network.running().forEach(boot -> {
                var _ = boot.engine().submit(order);
            });
            world.scheduler.run(SECOND);
            world.unwatchAll(Check.class);
            world.machines().forEach(Machine::start);
            BooleanSupplier begins = () -> world.network.running().stream().anyMatch(boot -> boot.leads(late));
            assertFalse(world.scheduler.runUntil(begins, 10 * SECOND));
            assertNotNull(new Salvager(world, operator).recover(late));
            assertTrue(world.scheduler.runUntil(begins, 10 * SECOND));
        }).failure());
    }

    @Test
    void aNewShardTakesNoEventUntilTheDirectoryKnowsOfIt() {
        World world = new World(new Dice(1), Shape.plain(6, 3, 2), null);
        int[] early = {0};
        assertNull(Simulation.judge(1, world, () -> {
            world.machines().forEach(Machine::start);
            new Operator(world).raiseLevel();
            assertTrue(world.scheduler.runUntil(() -> {
                Directory directory = world.history.directory();
                early[0] += (int) world.network.running().stream().map(Boot::engine)
                        .filter(engine -> engine.directory().level() >= Build.FIFTH_LEVEL && !directory.isFounded(0)
                                && engine.replica(0) != null && engine.replica(0).takesProposals())
                        .count();
                return directory.isFounded(0);
            }, 20 * SECOND));
        }).failure());
        assertEquals(0, early[0]);
    }

    @Test
    void aNodeWhoseBaseIsOfNoUseReplaysAllThatItHasStored() {
        Stage.play(1, THREE_OF_FIVE, s -> {
            while (s.world.history.directory().version() <= 34) {
                s.operator.createTenant("t" + s.world.history.directory().version(), 1, _ -> {});
                s.recover();
            }
            s.run(3 * SECOND);
            s.a.wipe();
            s.a.start();
            s.recover();
            s.run(3 * SECOND);
            s.a.kill();
            s.a.deleteDirectoryBase();
            assertEquals(s.world.history.directory().position(), s.a.start().engine().directory().position());
        });
    }

    @Test
    void aDirectoryWhoseOrdersCannotComeIntoForceIsNotWritable() {
        Stage.play(THREE_OF_FIVE, s -> {
            Machine leader = directoryMembers(s).stream().filter(node -> node.boot().leads(DIRECTORY)).findFirst()
                    .orElseThrow();
            assertTrue(s.report(leader).replicas().getFirst().writable());
            s.dam((_, _, message) -> message instanceof Message.Cosignature);
            s.operator.revokeCredential(s.key);
            s.run(8 * SECOND);
            s.assume(leader.boot().leads(DIRECTORY));
            assertFalse(s.report(leader).replicas().getFirst().writable());
        });
    }
}
