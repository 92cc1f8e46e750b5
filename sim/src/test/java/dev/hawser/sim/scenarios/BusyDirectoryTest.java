package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.engine.Engine;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.disk.SimulatedDisk;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BusyDirectoryTest {
    @Test
    void itsStateIsCertifiedWhileManyOrdersWait() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            s.settle();
            for (int i = 1; i <= 200; i++) {
                createTenant(s, i);
            }
            Directory directory = directoryLeader(s).directory();
            s.until("most are applied", () -> directory.tenantCount() >= 150);
            HeadCertificate certificate = RoutesProof
                    .decode(((Reply.RoutesProof) directory.prover().routes(Request.ProveRoutes.NOTHING)).proof())
                    .certificate();
            assertTrue(certificate.head().tenants() >= 100, certificate.head().toString());
        });
    }

    @Test
    void aFarShardElectsALeaderAfterARestartWhileSignupsGoOn() {
        Stage.play(1, Shape.plain(10, 5, 1), s -> restartsBesideSignups(s, 30 * MILLI));
    }

    @Test
    void fewVotersEndTheirListeningThoughSomePeerIsAlwaysAhead() {
        Stage.play(1, Shape.plain(10, 3, 1), s -> restartsBesideSignups(s, 200 * MILLI));
    }

    /** Over a link that delays both alike, a node is level now and then by chance. */
    @Test
    void soDoTheyIfOrdersReachThemLaterThanHeartbeats() {
        Stage.play(1, Shape.plain(10, 3, 1), s -> {
            s.network.filter((from, to, message) -> {
                if (message instanceof Message.Deltas) {
                    s.world.scheduler.after(300 * MILLI, () -> s.deliver(from.machine, s.world.machine(to), message));
                }
                return !(message instanceof Message.Deltas);
            });
            restartsBesideSignups(s, 0);
        });
    }

    @Test
    void aCandidateThatLacksARevocationGetsNoPreVoteHoweverOftenItAsks() {
        Stage.play(s -> {
            SimulatedDisk beforeRevoking = s.a.disk.copy();
            s.operator.revokeCredential(s.key);
            s.settle();
            s.dam((_, to, message) -> message instanceof Message.Deltas
                    || (message instanceof Message.ForShard of && of.shard() == Shards.DIRECTORY));
            s.dam((from, _, message) -> message instanceof Message.VoteRequest && !from.machine.equals(s.a));
            s.nodes.forEach(Machine::kill);
            s.a.restore(beforeRevoking);
            s.nodes.forEach(Machine::start);
            s.never(10 * SECOND, "A leads", () -> s.anyLeads(s.a));
        });
    }

    @Test
    void aVoterAsksForWhatItHasLearnedSinceOnceAMemberHasRestarted() {
        Stage.play(1, Shape.plain(10, 5, 1), s -> {
            List<Machine> far = moveOffTheDirectory(s);
            Machine behind = far.getFirst();
            Machine restarted = far.getLast();
            s.dam((_, to, message) -> message instanceof Message.Deltas && to == behind.node);
            s.dam((from, _, message) -> message instanceof Message.VoteRequest && !from.machine.equals(behind));
            Stage.Dam requests = s.dam(Message.VoteRequest.class, restarted);
            Stage.Dam preVotes = s.dam(Message.VoteResponse.class, behind);
            far.forEach(Machine::kill);
            far.forEach(Machine::start);
            s.until("the others have backed it",
                    () -> preVotes.held.stream().map(Stage.Dam.Held::from).distinct().count() == 3);
            s.operator.revokeCredential(s.key);
            s.until("the key is revoked",
                    () -> far.stream().skip(1)
                            .allMatch(node -> node.boot().engine().directory().unrevoked(s.key) == null));
            restarted.kill();
            restarted.start();
            s.run(50 * MILLI);
            preVotes.held.clear();
            // It asks again before the voters' timers end, at which they would forget their bars anyway.
            Message again = requests.held.stream().filter(each -> each.from().machine.equals(behind)).findFirst()
                    .orElseThrow().message();
            requests.remove();
            far.stream().skip(1).forEach(voter -> s.deliver(behind, voter, again));
            s.never(10 * SECOND, "it is backed again", () -> !preVotes.held.isEmpty());
        });
    }

    private static void restartsBesideSignups(Stage s, long lag) {
        List<Machine> far = moveOffTheDirectory(s);
        far.forEach(node -> s.network.lag(node, lag));
        AtomicBoolean goOn = new AtomicBoolean(true);
        signUp(s, goOn, 1);
        for (int restart = 0; restart < 2; restart++) {
            far.forEach(Machine::kill);
            far.forEach(Machine::start);
            s.within(8 * SECOND, "the shard takes appends",
                    () -> far.stream().anyMatch(node -> s.replica(node).takesProposals()));
            s.commit(far, s.newAppend());
        }
        goOn.set(false);
        far.forEach(node -> s.network.lag(node, 0));
    }

    private static List<Machine> moveOffTheDirectory(Stage s) {
        List<Integer> directory = s.world.history.directory().topology().placement(Shards.DIRECTORY).current();
        List<Machine> far = s.nodes.stream().filter(node -> !directory.contains(node.node))
                .limit(s.world.shape.replicas()).toList();
        s.moveAndWait(far.toArray(Machine[]::new));
        s.settle();
        return far;
    }

    /** Forty-five a second. */
    private static void signUp(Stage s, AtomicBoolean goOn, int number) {
        if (goOn.get()) {
            createTenant(s, number);
            s.world.scheduler.after(SECOND / 45, () -> signUp(s, goOn, number + 1));
        }
    }

    private static void createTenant(Stage s, int number) {
        Id128 id = new Id128(7, number);
        var _ = directoryLeader(s).submit(s.operator
                .sign(new SignedCommand(id, "", 0, List.of(new Change.CreateTenant("new" + number, id, 1, 0)))));
    }

    private static Engine directoryLeader(Stage s) {
        return s.network.running().stream().map(Boot::engine).filter(
                engine -> engine.replica(Shards.DIRECTORY) != null && engine.replica(Shards.DIRECTORY).takesProposals())
                .findFirst().orElseThrow();
    }
}
