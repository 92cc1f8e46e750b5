package dev.hawser.sim.hostile;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.EraseOrder;
import dev.hawser.api.Key;
import dev.hawser.api.Pass;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.ToldLoss;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import dev.hawser.storage.Store;
import dev.hawser.wire.MalformedException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One member of a running cluster that sends, beside its true messages, a lie in each of their fields. It passes off
 * what it sees of others' as its own, signs it again, replays and garbles. An outsider and a retired key join in.
 *
 * <p>It stops short of what quorums cannot withstand: it signs no second history, casts no second vote, and acks
 * nothing that it does not hold.
 */
public final class Liar implements Watcher {
    /** Fields that a signature or a hash covers. A lie in one that is not signed again must be rejected. */
    private static final Pattern PROVED = Pattern
            .compile("(Append|Copy|VoteResponse(?!\\.lost)|Cosignature|CheckpointMessage"
                    + "|Entries\\.(block|seal)|RepairResponse|Vouched|SealedResign|AnnounceTerm\\.proof"
                    + "|VoteRequest\\.(signedHead|headTerm|basis|ballot\\.(shard|term|preVote|last)))\\.[.\\w]*"
                    + "|VoteRequest\\.shard");
    /** Frames spent on each type of message in one run, so that the common ones do not crowd out the rare. */
    private static final int FRAMES_EACH = 400;
    private static final int FRAMES_EACH_MESSAGE = 40;

    /** What was sent, and what came of it. */
    public static final class Tally {
        public final Map<Rejection, Long> rejected = new EnumMap<>(Rejection.class);
        public final Set<String> fields = new TreeSet<>();
        /** Not rejected, and without effect: a stale ack, say. */
        public long ignored;
        /** Taken as a true message would be, because the lie was in a hint or the frame was still valid. */
        public long heeded;

        public long frames() {
            return rejected.values().stream().mapToLong(Long::longValue).sum() + ignored + heeded;
        }

        public void add(Tally other) {
            other.rejected.forEach((reason, count) -> rejected.merge(reason, count, Long::sum));
            fields.addAll(other.fields);
            ignored += other.ignored;
            heeded += other.heeded;
        }
    }

    private final World world;
    private final Dice dice;
    private final Forger forger;
    private final Lies lies;
    private final Machine liar;
    private final Tally tally;
    private final Map<Class<?>, Integer> spent = new HashMap<>();
    /** Those that the liar has led, in any shard. */
    private final Set<Long> terms = new HashSet<>();
    private boolean stopped;

    public Liar(World world, Tally tally) {
        this.world = world;
        this.tally = tally;
        dice = world.dice;
        forger = new Forger(world);
        lies = new Lies(world.cluster(), dice);
        liar = world.machine(dice.pick(world.keys.genesis().voters(0)));
        world.trace(() -> liar + " lies");
        world.watch(this);
    }

    public void stop() {
        stopped = true;
    }

    @Override
    public void sent(Boot from, int to, Message message) {
        boolean own = from.node() == liar.node;
        if (own && message instanceof Message.AnnounceTerm show && show.proof().ballot().candidate() == liar.node) {
            terms.add(show.proof().ballot().term());
        }
        // The allowance is spread over time, so that lies meet every state that the run goes through.
        long allowed = FRAMES_EACH * (SECOND + world.scheduler.now()) / (8 * SECOND);
        if (!stopped && to != liar.node && spent.getOrDefault(message.getClass(), 0) < allowed
                && mayLieAbout(message, own) && (own || dice.oneIn(3))) {
            spent.merge(message.getClass(), FRAMES_EACH_MESSAGE, Integer::sum);
            // Before the true message arrives, or some time after.
            world.scheduler.after(dice.oneIn(2) ? 0 : dice.spread(MILLI, SECOND), () -> attack(to, message, own));
        }
    }

    /** Another's ack, or a block's ack with fewer entries excluded, would claim what the liar does not hold. */
    private static boolean mayLieAbout(Message message, boolean own) {
        return switch (message) {
            case Message.Ack _ -> own;
            case Message.BlockAck ack -> own && ack.excluded().isEmpty();
            default -> true;
        };
    }

    /** Repairs, refusals, resignations, standing aside, archiving and roll calls are rare in an honest run, so they are made up from the log. */
    @Override
    public void storing(Boot boot, SealedBatch batch) {
        if (boot.node() == liar.node && dice.oneIn(8)) {
            int to = dice.pick(world.history.configuration(batch.shard()).voters());
            sent(boot, to, new Message.RepairRequest(batch.shard(), batch.first().index()));
            sent(boot, to, new Message.RunRepairRequest(batch.shard(), batch.first().index()));
            sent(boot, to, new Message.RepairResponse(batch.shard(), batch));
            sent(boot, to, new Message.VoteRefusal(batch.shard(), batch.first().term(), liar.node));
            sent(boot, to, new Message.Resign(batch.shard(), batch.first().term(), to));
            sent(boot, to, new Message.PassOver(batch.shard(), batch.first().term()));
            sent(boot, to, new Message.Resign(batch.shard(), batch.first().term(), 0));
            sent(boot, to, new Message.StandAside(batch.shard(), batch.first().term(),
                    new Incarnation(boot.engine().boot(), RecoveryStatus.UNVERIFIED)));
            claimArchived(boot, to, batch);
            if (world.history.directory().level() >= Build.FOURTH_LEVEL) {
                claimRecovered(boot, to, batch);
                claimLost(boot, to, batch);
                claimOrdered(boot, to, batch);
            }
            if (world.history.directory().level() >= Build.FIFTH_LEVEL) {
                sent(boot, to, new Message.DiskRoom(1));
                sent(boot, to, new Message.StoreTrial(true));
            }
            Id128 roll = new Id128(batch.shard(), batch.first().index());
            sent(boot, to, new Message.Trial(1, new byte[]{4}));
            sent(boot, to, new Message.TrialEcho(1));
            sent(boot, to, new Message.RollCall(roll, new byte[]{1}));
            sent(boot, to, new Message.RollAnswer(roll, new byte[]{2}));
            sent(boot, to, new Message.CommitRequest(batch.first().index()));
            sent(boot, to, new Message.CommitAnswer(1, batch.first().index()));
        }
    }

    /** Of a removal that nobody has ordered. */
    private void claimOrdered(Boot boot, int to, SealedBatch batch) {
        for (Tenant tenant : world.history.directory().tenants().stream().limit(1).toList()) {
            Message.ApprovalRequest request = new Message.ApprovalRequest(batch.shard(), batch.first().term(), 1,
                    Removal.ofPrefix(tenant.id(), tenant.name(), "", batch.end().index(), "operator"),
                    new EraseOrder(new byte[Key.NAME_BYTES], world.trueMillis(), new byte[Pass.SIGNATURE_BYTES]));
            sent(boot, to, request);
            sent(boot, to, new Message.Approval(request.shard(), request.term(), request.control(), request.ruling(),
                    liar.signer().seal(request.statement(world.cluster()))));
        }
    }

    /** Of a volume that nobody has uploaded, on the liar's word alone. */
    private void claimArchived(Boot boot, int to, SealedBatch batch) {
        int shard = batch.shard();
        ArchiveStatement statement = new ArchiveStatement(shard, 0, Hash.ZERO, batch.end(), batch.end().hash());
        Seal seal = liar.signer().seal(statement.digest(world.cluster()));
        sent(boot, to, new Message.CertifyRequest(shard, statement));
        sent(boot, to, new Message.CertifySeal(shard, statement, seal));
        sent(boot, to, new Message.BaseOffer(shard, new ArchiveCertificate(statement, List.of(seal))));
        sent(boot, to, new Message.BaseRequest(shard, statement.base(), 1));
        sent(boot, to, new Message.BasePart(shard, new byte[]{3}));
        sent(boot, to, new Message.KeptRequest(shard, 1));
        sent(boot, to, new Message.Kept(shard, 0, 1, 1, true));
        sent(boot, to, new Message.ReadBack(shard, ArchiveLocation.folder("/archive"), false, 0, batch.end()));
        sent(boot, to, new Message.LinkedBaseOffer(shard, batch,
                new Checkpoint(new CheckpointBody(shard, batch.end(), 0), List.of(seal))));
    }

    /** In a pre-vote, for which nobody has asked. */
    private void claimLost(Boot boot, int to, SealedBatch batch) {
        Ballot ballot = new Ballot(batch.shard(), batch.end().term() + 1, true, to, 1, batch.end(),
                new Electorate(0, 0));
        Incarnation incarnation = new Incarnation(boot.engine().boot(), RecoveryStatus.UNVERIFIED);
        sent(boot, to, new Message.VoteResponse(batch.shard(), ballot,
                new Vote(incarnation, liar.signer().seal(ballot.digest(world.cluster(), incarnation))),
                List.of(new ToldLoss(LostDisk.sign(world.cluster(), 0, world.keys.authority(0),
                        dice.pick(world.history.configuration(batch.shard()).voters()), 1, 2), 0, 0))));
    }

    /** Of a recovery that only the liar has signed. */
    private void claimRecovered(Boot boot, int to, SealedBatch batch) {
        int shard = batch.shard();
        RecoveryRecord record = RecoveryRecord.NONE
                .fork(shard, new RecoveryRecord.Fork(new Id128(1, 2), batch.end()), List.of(), List.of(liar.node))
                .signed(world.cluster(), 0, liar.signer().key());
        sent(boot, to, new Message.InHistory(record.id(), new Message.Probe(shard, 1)));
        sent(boot, to, new Message.HistoryQuery(shard, 1, record.id()));
        sent(boot, to, new Message.HistoryAnswer(shard, 1, record, Message.HistoryAnswer.Hold.SERVING));
        sent(boot, to, new Message.DirectoryHistory(record, true));
    }

    private void attack(int node, Message message, boolean own) {
        Boot target = world.network.running().stream().filter(boot -> boot.node() == node).findFirst().orElse(null);
        if (stopped || target == null || target.isPaused() || !world.network.carries(liar, target.machine)
                || target.store().health() == Store.Health.FAILED) {
            return;
        }
        Injector injector = new Injector(world, target);
        Peer self = new Peer(liar.node, liar.signer().keyCertificate().rank());
        byte[] frame = forger.frame(message);
        for (Lies.Lie lie : dice.shuffled(lies.about(message)).stream().limit(FRAMES_EACH_MESSAGE * 3 / 4).toList()) {
            tell(injector, self, lie, own);
        }
        for (int i = 0; i < FRAMES_EACH_MESSAGE / 8; i++) {
            count(injector.inject(self, lies.garble(frame), () -> "a garbled " + Words.of(message)));
        }
        count(injector.inject(self, frame, () -> "a replay of " + Words.of(message)));
        mustReject(injector, new Peer(liar.node, 0), frame, () -> "a retired key's " + Words.of(message));
        if (message instanceof Message.ForShard || message instanceof Message.Entries) {
            mustReject(injector, new Peer(99, self.keyRank()), frame, () -> "an outsider's " + Words.of(message));
        }
    }

    private void tell(Injector injector, Peer self, Lies.Lie lie, boolean own) {
        Message told;
        Message signed;
        byte[] frame;
        try {
            told = (Message) lie.tell().get();
            signed = dice.oneIn(3) && !wouldBetray(told) ? forger.signAs(liar.signer(), told) : null;
            frame = forger.frame(signed == null ? told : signed);
        } catch (IllegalArgumentException | MalformedException noEncoding) {
            // A negative or overflowing number, for which the format has no bytes.
            return;
        }
        tally.fields.add(lie.field());
        Supplier<String> what = () -> "a " + (signed == null ? "" : "signed ") + "lie in " + (own ? "its own " : "")
                + lie.field();
        // A changed term may be another that the liar leads, and a path's two branches may be the same statement.
        boolean mayBeTrue = lie.field().endsWith(".turns")
                || (lie.field().matches("(Append|Copy)\\.term") && wouldBetray(told));
        if (signed == null && !mayBeTrue && PROVED.matcher(lie.field()).matches()) {
            mustReject(injector, self, frame, what);
        } else {
            count(injector.inject(self, frame, what));
        }
    }

    private boolean wouldBetray(Message message) {
        return switch (message) {
            case Message.Append append -> terms.contains(append.term());
            case Message.Copy copy -> terms.contains(copy.term());
            case Message.Entries entries ->
                IntStream.range(0, entries.block().size()).mapToLong(entries.block()::term).anyMatch(terms::contains);
            case Message.RepairResponse repairResponse -> repairResponse.batch().seal().node() == liar.node;
            case Message.VoteResponse voteResponse -> !voteResponse.ballot().preVote();
            default -> false;
        };
    }

    private void mustReject(Injector injector, Peer from, byte[] frame, Supplier<String> what) {
        Injector.Verdict verdict = injector.inject(from, frame, what);
        if (verdict.rejection() == null) {
            throw new Violation("P3 rejection", what.get() + " is not rejected");
        }
        count(verdict);
    }

    private void count(Injector.Verdict verdict) {
        if (verdict.rejection() != null) {
            tally.rejected.merge(verdict.rejection(), 1L, Long::sum);
        } else if (verdict.change() == null) {
            tally.ignored++;
        } else {
            tally.heeded++;
        }
    }
}
