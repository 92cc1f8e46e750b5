package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.scenarios.Stage.ids;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.records.Reports;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.gate.Rejections;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Network;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.World;
import dev.hawser.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Keys that are rotated, retired, stolen or another cluster's. */
class KeyFaultsTest {
    @Test
    void aRotationRetiresItsKeysTogetherThoughOneNodeIsLate() {
        Stage.play(s -> {
            Topology before = s.a.boot().engine().directory().topology();
            LongSupplier retired = () -> before.members().stream()
                    .filter(node -> s.a.boot().engine().directory().keyFloor(node.id()) > node.keyFloor()).count();
            Stage.Dam reports = s.dam((from, _, message) -> from.machine.equals(s.e)
                    && message instanceof Message.Report report && Reports.nodeWithNewKey(report.record()) != 0);
            s.operator.rotateKeys(Stage.ids(s.a, s.b, s.c, s.d, s.e));
            s.until("E has reported", () -> !reports.held.isEmpty());
            s.run(3 * SECOND / 2);
            reports.release();
            s.until("a key is retired", () -> retired.getAsLong() > 0);
            assertEquals(5, retired.getAsLong());
        });
    }

    @Test
    void aRetirementDoesNotWaitInTheQueueOfShardCopies() {
        int shards = 60;
        Shape plain = Shape.plain(6, 5, shards);
        Stage.play(1, new Shape(6, 5, shards, plain.linkNanos(), plain.syncNanos(), plain.roomFrames(),
                plain.repairGraceMillis(), false, true, false), s -> {
                    History history = s.world.history;
                    List<Integer> held = history.directory().hostedShards(s.e.node).stream()
                            .filter(shard -> shard != DIRECTORY).toList();
                    List<Change> changes = new ArrayList<>();
                    for (int shard : held) {
                        List<Integer> voters = history.directory().voters(shard, 0);
                        int spare = s.nodes.stream().map(node -> node.node).filter(node -> !voters.contains(node))
                                .findAny().orElseThrow();
                        int leaving = voters.getLast() == s.e.node ? voters.get(3) : voters.getLast();
                        changes.add(new Change.Place(shard, 0,
                                voters.stream().map(node -> node == leaving ? spare : node).toList()));
                    }
                    Traffic traffic = Traffic.onBusyMachines(s, 50);
                    s.operator.rotateKeys(ids(s.e));
                    s.until("the key is in use", () -> s.e.signer().keyCertificate().rank() > 1);
                    s.operator.order(changes.toArray(Change[]::new));
                    s.until("every log has retired the old key",
                            () -> held.stream()
                                    .allMatch(shard -> history.configuration(shard).member(s.e.node).keyFloor() > 1));
                    assertTrue(held.stream().anyMatch(shard -> history.configuration(shard).target() == 0),
                            "a copy still waits");
                    traffic.stop();
                });
    }

    /** The handshake's part is {@code PeerLinksTest.eachWrongCertificateIsRefusedForItsOwnReason}. */
    @Test
    void anotherClustersFramesAndDataAreRefused() {
        Stage.play(5, 2, s -> {
            // The same keys, node numbers and shards; only the genesis differs.
            World other = new World(new Dice(-1), s.world.shape, null);
            other.machines().forEach(Machine::start);
            other.scheduler.run(3 * SECOND);
            List<Network.Recording> frames = other.network.recordings().stream().filter(each -> each.to() == s.b.node)
                    .toList();
            assertFalse(frames.isEmpty());
            frames.forEach(
                    each -> s.assertRejected(Rejection.WRONG_CLUSTER, each.sender().signer(), s.b, each.bytes()));

            Message.Append entries = new Message.Append(0, 1, List.of(other.machine(1).boot().store().run(0, 1)));
            s.assertRejected(Rejection.BAD_SIGNATURE, s.a.signer(), s.b, entries);
            s.assertRejected(Rejection.WRONG_SHARD, s.a.signer(), s.b,
                    new Message.Append(1, s.last(s.a).term(), List.of(s.a.boot().store().run(0, s.last(s.a).index()))));

            SimulatedDisk own = s.b.disk.copy();
            for (SimulatedDisk foreign : List.of(other.machine(s.b.node).disk, s.c.disk)) {
                s.b.restore(foreign);
                assertNull(s.b.start());
            }
            s.b.restore(own);
        });
    }

    @Test
    void aNodeThatSleptThroughThreeRotationsAndAnEmptyOneVerifyTheWholeHistory() {
        Stage.play(6, 1, s -> {
            Signer first = s.a.signer();
            List<Reply.Appended> appended = new ArrayList<>(List.of(s.commit()));
            s.e.kill();
            for (Landmark step : List.of(Landmark.KEY_ADOPTED, Landmark.APPENDED, Landmark.KEY_RETIRED_IN_LOG)) {
                long rank = s.a.signer().keyCertificate().rank();
                s.operator.rotateKeys(ids(s.nodes.toArray(Machine[]::new)));
                Machine leader = s.leader(s.nodes);
                s.send(leader, s.newAppend());
                s.untilReached(step);
                leader.kill();
                leader.start();
                s.until("the rotation ends", () -> s.allBut(s.e).stream().allMatch(
                        node -> s.world.history.directory().keyFloor(node.node) > rank));
                appended.add(s.commit());
                s.run(2 * SECOND);
            }
            Machine f = s.nodes.get(5);
            s.e.start();
            s.moveAndWait(s.a, s.b, s.c, f, s.e);
            s.settle();

            LogPosition end = s.last(s.e);
            SealedBatch forged = s.forger.batch(first, 0, end.term(), end,
                    s.forger.eventBatch(Stage.TENANT, Stage.STREAM));
            s.assume(s.anyLeads(s.a));
            for (Machine node : List.of(s.e, f)) {
                appended.forEach(each -> assertTrue(s.read(node, each.token()).head() >= each.version()));
                // Over a link with the old key, and over one with the new.
                for (Signer link : List.of(first, s.a.signer())) {
                    s.assertRejected(Rejection.RETIRED_KEY, link, node,
                            new Message.Append(0, end.term(), List.of(forged)));
                }
            }
        });
    }

    /** Expiry and TLS trust are in {@code PeerLinksTest}. */
    @Test
    void rotatingTheAuthorityNeedsNoRestartOrElectionAndEndsOldTrust() {
        Stage.play(s -> {
            long term = s.replica(s.a).term();
            s.operator.rotateAuthority();
            for (int i = 0; i < 50; i++) {
                assertInstanceOf(Reply.Appended.class, s.ask(s.a, s.newAppend()));
                s.run(100 * MILLI);
            }
            s.settle();
            assertEquals(1, s.world.history.directory().authorityFloor());
            assertEquals(term, s.replica(s.a).term());

            Signer minted = s.world.keys.signer(s.a.node, KeyRank.of(0, 99));
            s.assertRejected(Rejection.RETIRED_KEY, minted, s.b, new Message.Resign(0, term, 0));
            SignedCommand command = new SignedCommand(Id128.random(s.world.dice), "", 0,
                    List.of(Change.RemoveNode.byForce(s.e.node)));
            s.nodes.forEach(
                    node -> node.boot().engine().submit(command.sign(s.world.cluster(), 0, s.world.keys.authority(0))));
            s.never(2 * SECOND, "the old authority gives an order",
                    () -> s.world.history.directory().outcome(command.id()) != null);
        });
    }

    @Test
    void aSealUnderAnAuthorityThatANodeHasYetToHearOfIsNotCountedAsForged() {
        Stage.play(s -> {
            s.dam((_, to, message) -> to == s.e.node && message instanceof Message.Deltas);
            s.assume(!s.e.boot().leads(DIRECTORY));
            s.operator.rotateAuthority();
            s.until("A has its new key", () -> KeyRank.authority(s.a.signer().keyCertificate().rank()) == 1);
            s.commit();
            s.run(10 * MILLI);
            Rejections counted = s.e.boot().engine().counters().rejections();
            assertTrue(counted.total(Rejection.UNKNOWN_AUTHORITY) > 0);
            assertEquals(0, counted.total(Rejection.BAD_SIGNATURE));
        });
    }

    @Test
    void aForgedEntryUnderARetiredKeyNeverCommitsAndTheRealNodeIsNotBanned() {
        Stage.play(s -> {
            Signer stolen = s.a.signer();
            s.isolate(s.e);
            s.commit(s.a);
            s.rotate(s.a);
            Reply.Appended x = s.commit(s.a);

            // E has not heard of the retirement, and takes the entry.
            LogPosition end = s.last(s.e);
            SealedBatch forged = s.forger.batch(stolen, 0, end.term(), end,
                    s.forger.eventBatch(Stage.TENANT, Stage.STREAM));
            s.world.history.tolerate(forged.first());
            s.network.deliver(Stage.peer(stolen), s.e.boot(), s.forger.frame(
                    new Message.Append(0, end.term(), List.of(forged)),
                    new Message.Ack(0, end.term(), forged.last().position(), s.replica(s.a).incarnation(), -1, false,
                            0)));
            s.run(SECOND);
            assertEquals(forged.last().position(), s.last(s.e));
            assertEquals(end.index(), s.committed(s.e));

            s.network.heal();
            assertEquals(x.version(), s.read(s.e, x.token()).head());
            assertEquals(end.term(), s.replica(s.e).term());
            assertEquals(s.a.node, s.replica(s.e).leader());
            assertEquals(List.of(), s.e.boot().alarms());
        });
    }

    @Test
    void threeRetiredKeysCannotGiveAnEmptyReplicaAHistory() {
        Stage.play(6, 1, s -> {
            Machine f = s.nodes.get(5);
            List<Signer> stolen = List.of(s.a.signer(), s.b.signer(), s.c.signer());
            s.rotate(s.a, s.b, s.c);
            s.dam(Message.ForShard.class, f);
            s.operator.move(0, ids(s.a, s.b, s.c, s.d, f));
            s.until("F has an empty replica", () -> s.replica(f) != null);

            Configuration configuration = Configuration.founding(ids(s.a, s.b, s.c, s.d, s.e));
            LogPosition origin = LogPosition.origin(s.world.cluster(), 0);
            ElectionCertificate proof = s.forger.proof(
                    new Ballot(0, 99, false, s.a.node, 0, origin, configuration.electorate()), configuration,
                    stolen);
            SealedBatch opening = s.forger.batch(stolen.getFirst(), 0, 99, origin,
                    new ControlEntry(configuration, 0, proof));
            CheckpointBody body = new CheckpointBody(0, opening.last().position(), 0);
            Message proven = new Message.CheckpointMessage(0, new Checkpoint(body,
                    stolen.stream().map(key -> key.seal(body.digest(s.world.cluster()))).toList()));
            for (Message message : List.of(new Message.AnnounceTerm(0, 1, proof),
                    new Message.Append(0, 99, List.of(opening)), proven)) {
                s.assertRejected(Rejection.RETIRED_KEY, stolen.getFirst(), f, message);
            }
            // Nor does it help to have a current member pass the checkpoint on.
            s.assertRejected(Rejection.RETIRED_KEY, s.d.signer(), f, proven);
        });
    }

    @Test
    void aStalledShardDoesNotHoldUpAnotherShardsRotation() {
        Stage.play(5, 2, s -> {
            s.dam((_, _, message) -> message instanceof Message.ForShard bound && bound.shard() == 1);
            s.rotate(s.a, s.b, s.c, s.d, s.e);
            s.commit();
            assertTrue(
                    s.world.history.configuration(1).members().stream()
                            .allMatch(seat -> seat.keyFloor() == KeyRank.of(0, 1)));
        });
    }

    @Test
    void aNodeWithOnlyARetiredKeyIsReenrolledWithoutAQuorum() {
        Stage.play(s -> {
            s.operator.revokeKey(s.c);
            s.until("the key is retired",
                    () -> s.world.history.configuration(0).member(s.c.node).keyFloor() > KeyRank.of(0, 1));
            s.d.kill();
            s.e.kill();
            s.until("there is no quorum", () -> !s.anyLeads(s.a, s.b, s.c));
            s.never(3 * SECOND, "the retired key makes a quorum", () -> s.anyLeads(s.a, s.b, s.c));

            s.operator.reenrol(s.c);
            s.commit(s.a, s.b, s.c);
        });
    }
}
