package dev.hawser.sim;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.EraseOrder;
import dev.hawser.api.Event;
import dev.hawser.api.Guard;
import dev.hawser.api.Key;
import dev.hawser.api.Pass;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.api.StreamHead;
import dev.hawser.client.Passes;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Lapse;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.ToldLoss;
import dev.hawser.sim.faults.Clients;
import dev.hawser.sim.faults.Operator;
import dev.hawser.sim.faults.Recovery;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Keys;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A small cluster that has been through a failover, a move and a rotation, and the values that it produced. */
public final class Samples {
    private static final StoredEvent TIMED = new StoredEvent("tenant-1", "s", 1, 1, 2,
            Event.json("e", "T", "1").withOccurredAt(Instant.ofEpochSecond(3, 4)));

    public final World world = new World(new Dice(1), Shape.plain(4, 3, 2), null);
    public final List<Object> values = new ArrayList<>();

    public Samples() {
        world.watch(new Watcher() {
            @Override
            public void sent(Boot from, int to, Message message) {
                values.add(new Frame(world.cluster(), List.of(message)));
                if (message instanceof Message.VoteResponse vote) {
                    values.add(new Frame(world.cluster(),
                            List.of(new Message.VoteResponse(vote.shard(), vote.ballot(), vote.vote(),
                                    List.of(new ToldLoss(new LostDisk(3, 1, 2, 0, new byte[SigningKey.SIGNATURE_BYTES]),
                                            4, 0))))));
                }
                if (message instanceof Message.Deltas deltas) {
                    values.addAll(deltas.deltas());
                    deltas.deltas().forEach(delta -> values
                            .add(new Frame(world.cluster(),
                                    List.of(new Message.CheckpointMessage(DIRECTORY, delta.checkpoint())))));
                }
            }

            @Override
            public void storing(Boot boot, SealedBatch batch) {
                addArchiveMessages(batch);
                values.add(batch);
                values.add(boot.engine().replica(batch.shard()).hardState());
                values.add(new Frame(world.cluster(),
                        List.of(new Message.RepairRequest(batch.shard(), batch.first().index()),
                                new Message.RunRepairRequest(batch.shard(), batch.first().index()),
                                new Message.RepairResponse(batch.shard(), batch),
                                new Message.PassOver(batch.shard(), 2),
                                new Message.VoteRefusal(batch.shard(), 2, 3),
                                new Message.SealedResign(batch.shard(), 2, 3, batch.seal()),
                                new Message.Resign(batch.shard(), 2, 0), new Message.Trial(7, new byte[]{8}),
                                new Message.TrialEcho(7), new Message.DiskRoom(9), new Message.StoreTrial(true),
                                new Message.RollCall(new Id128(1, 2), new byte[]{3}),
                                new Message.RollAnswer(new Id128(1, 2), new byte[]{4}),
                                new Message.ApprovalRequest(0, 1, 2,
                                        Removal.ofPrefix(new Id128(1, 2), "t", "s", 9, "by"),
                                        new EraseOrder(new byte[Key.NAME_BYTES], 3, new byte[Pass.SIGNATURE_BYTES])),
                                new Message.Approval(0, 1, 2, new TimeMark(3, 4), batch.seal()),
                                new Message.Approval(0, 1, 2, new Lapse(3, 4, 5), batch.seal()),
                                new Message.Approval(0, 1, 2,
                                        new PurgeRecord(PurgeRecord.Stage.GONE, 3, new Id128(4, 5), 6, Hash.ZERO,
                                                Hash.ZERO, Hash.ZERO, 7),
                                        batch.seal()),
                                new Message.CommitRequest(5), new Message.CommitAnswer(5, 6),
                                new Message.StandAside(batch.shard(), 2,
                                        boot.engine().replica(batch.shard()).incarnation()))));
            }

            @Override
            public void answered(Call call, Reply reply) {
                values.add(call.request);
                values.add(reply);
            }
        });
        play();
        addWhatOnlyOperatorsSend();
        addRecovery();
    }

    private void addRecovery() {
        RecoveryRecord.Fork fork = new RecoveryRecord.Fork(new Id128(1, 2), LogPosition.origin(world.cluster(), 0));
        RecoveryRecord record = RecoveryRecord.NONE.fork(0, fork, List.of(), List.of(1, 2)).signed(world.cluster(), 0,
                world.keys.authority(0));
        HardState entering = HardState.entering(record, false);
        values.add(entering);
        LostDisk lost = LostDisk.sign(world.cluster(), 0, world.keys.authority(0), 3, 4, 5);
        Ballot ballot = entering.proof().ballot();
        values.add(entering.withVote(new ElectionCertificate(ballot, List.of(), List.of(lost)), 0));
        values.add(new Frame(world.cluster(),
                List.of(new Message.InHistory(record.id(), new Message.AnnounceTerm(0, 0, entering.proof())),
                        new Message.HistoryQuery(0, 3, record.id()),
                        new Message.HistoryAnswer(0, 3, record, Message.HistoryAnswer.Hold.LOG),
                        new Message.DirectoryHistory(record, true))));
    }

    private void addArchiveMessages(SealedBatch batch) {
        if (batch.first().body() instanceof ControlEntry control) {
            int shard = batch.shard();
            Hash hash = batch.end().hash();
            ArchiveStatement statement = new ArchiveStatement(shard, 0, hash, batch.end(), world.cluster());
            ArchiveCertificate certificate = new ArchiveCertificate(statement, List.of(batch.seal()));
            Entry holding = new Entry(world.cluster(), shard, 1, 2, hash,
                    new ControlEntry(control.configuration(), 3, control.proof(), certificate));
            values.add(new Frame(world.cluster(), List.of(new Message.CertifyRequest(shard, statement),
                    new Message.CertifySeal(shard, statement, batch.seal()), new Message.BaseOffer(shard, certificate),
                    new Message.BaseRequest(shard, hash, 1), new Message.BasePart(shard, new byte[]{3}),
                    new Message.KeptRequest(shard, 1), new Message.Kept(shard, 0, 1, 1, true),
                    new Message.ReadBack(shard, ArchiveLocation.folder("/archive"), false, 0, batch.end()),
                    new Message.LinkedBaseOffer(shard, new SealedBatch(List.of(holding), batch.seal()),
                            new Checkpoint(new CheckpointBody(shard, holding.position(), 0), List.of(batch.seal()))))));
        }
    }

    private void play() {
        Operator operator = new Operator(world);
        Clients clients = new Clients(world, operator);
        world.machines().forEach(Machine::start);
        operator.raiseLevel();
        clients.addTenant();
        clients.start(100 * MILLI);
        world.scheduler.run(2 * SECOND);
        world.machine(1).kill();
        world.machine(1).start();
        operator.vouch(world.machine(1).boot());
        operator.move(0, List.of(3, 2, 1));
        operator.rotateAuthority();
        world.scheduler.run(6 * SECOND);
        clients.stop();
        new Recovery(world, operator, () -> {}).run();
    }

    private void addWhatOnlyOperatorsSend() {
        Directory directory = world.history.directory();
        String key = world.keys.adminKey();
        values.addAll(directory.audit());
        values.addAll(List.of(directory.topology(), directory.routes(), new Request.Locate(key, "tenant-1"),
                new Request.Routes(key), new Request.Call(key, "status", new byte[]{1}),
                new Reply.Result(new byte[]{2}), new Request.ProveRoutes(3), new Request.Confirm(4),
                new Request.Batch(key, "tenant-1",
                        List.of(new StreamAppend("s", 3, List.of(Event.json("e", "T", "1"))))),
                new Reply.Batch(List.of(new Reply.Appended(4, "token", 1), Reply.Failure.SKIPPED)),
                new Request.Append(key, "tenant-1", "s", 3, List.of(TIMED.event())),
                Request.Read.byId(key, "tenant-1", "s", "e", "token"),
                new Reply.Page(List.of(TIMED), 0, 1, "token", 1), new Reply.FeedPage(List.of(TIMED), 1, false),
                new Request.Atomic(key, "tenant-1", List.of(StreamAppend.check("s", 3))),
                new Reply.Atomic(List.of(3L), "token", true),
                Reply.Failure.ofConflicts("no", List.of(new StreamHead("s", 4))),
                new Reply.Located(new ShardRange(1, 2, 3, "/")),
                new Change.CreateTenant("tenant", new Id128(1, 2), 2, 3, "/"),
                new Request.Usage(key, "tenant-1", 1), new Reply.Usage(4, 3, 2, 1),
                Passes.sign(new Request.Erase(key, "tenant-1", "s"), "cluster", 1),
                new Request.History(key, 1), new Reply.History(-2, -3, true),
                new Request.Append(key, "tenant-1", "s", 1, List.of(Event.json("e", "t", "1")),
                        new Guard(-2, -3, true)),
                new Request.Batch(key, "tenant-1", List.of(new StreamAppend("s", List.of(Event.json("e", "t", "1")))),
                        new Guard(2, 1, false)),
                new Reply.Erased("token", true, false),
                new Change.DeleteTenant("tenant"), new Change.ResumeExpiry(), new Change.SetRetention("tenant", "p", 1),
                new Change.ClearRetention("tenant", "p"),
                new Change.PlaceHold("tenant", new Id128(1, 2), "p"), new Change.ReleaseHold("tenant", new Id128(1, 2)),
                new Request.AskTunnel(5), new Request.OpenTunnel("key", 5),
                directory.prover().routes(Request.ProveRoutes.NOTHING), directory.prover().confirm(0),
                new Reply.Located(new ShardRange(1, 2, 3)), new Change.CreateTenant("tenant", new Id128(1, 2), 2, 3),
                new Change.SetQuota("tenant", 4), new Change.RevokeCredential(5), new Change.AddNode(Keys.spec(6)),
                new Change.IssueCredential(Credential.of(new Id128(7, 8), Access.READ, List.of("tenant"), "label")),
                new Change.DrainNode(1), Change.RemoveNode.byForce(2), new Change.RestoreNode(3),
                new Change.IssueKey(directory.issuedKey(1)), new Change.RetireKeys(4, 5),
                new Change.PublishAuthority(directory.topology().authorities().getLast()),
                new Change.SetAddresses(List.of(Keys.spec(1))),
                new Change.PreferLeaders(new LeaderZones(List.of("a", "b"))),
                new Change.Remark("remark"), new Change.SetFrozen("tenant", true), new Change.EndOrders(),
                new Change.Premise(directory.topology().asOrdered()), new Change.Recall(0, 1, List.of(2, 3)),
                new Change.BeginEra(new Era(1L << 32, 33, List.of(Keys.spec(6)),
                        List.of(new Era.Cut(7, new Id128(8, 9), List.of(6))))),
                new Change.EndArchiveMove(ArchiveLocation.folder("/archive")),
                new Change.SetArchive(new ArchiveLocation("s3://bucket", "https://host", "region")),
                new Change.RaiseLevel(2, List.of(world.machine(1).boot().engine().signer().seal(world.cluster()))),
                new Change.AsOf(directory.position()),
                new Change.RetireAuthorities(1), new Change.Place(DIRECTORY, 1, List.of(2, 3))));
    }

    public <T> List<T> of(Class<T> type) {
        return values.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
