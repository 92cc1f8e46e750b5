package dev.hawser.peer.message;

import dev.hawser.api.EraseOrder;
import dev.hawser.peer.message.Message.Ack;
import dev.hawser.peer.message.Message.AnnounceTerm;
import dev.hawser.peer.message.Message.Append;
import dev.hawser.peer.message.Message.BaseOffer;
import dev.hawser.peer.message.Message.BasePart;
import dev.hawser.peer.message.Message.BaseRequest;
import dev.hawser.peer.message.Message.BlockAck;
import dev.hawser.peer.message.Message.CertifyRequest;
import dev.hawser.peer.message.Message.CertifySeal;
import dev.hawser.peer.message.Message.CheckpointMessage;
import dev.hawser.peer.message.Message.CommitAnswer;
import dev.hawser.peer.message.Message.CommitRequest;
import dev.hawser.peer.message.Message.Copy;
import dev.hawser.peer.message.Message.CosignRequest;
import dev.hawser.peer.message.Message.Cosignature;
import dev.hawser.peer.message.Message.Credit;
import dev.hawser.peer.message.Message.Deltas;
import dev.hawser.peer.message.Message.DirectoryHistory;
import dev.hawser.peer.message.Message.Entries;
import dev.hawser.peer.message.Message.HistoryAnswer;
import dev.hawser.peer.message.Message.HistoryQuery;
import dev.hawser.peer.message.Message.InHistory;
import dev.hawser.peer.message.Message.Kept;
import dev.hawser.peer.message.Message.KeptRequest;
import dev.hawser.peer.message.Message.LinkedBaseOffer;
import dev.hawser.peer.message.Message.PassOver;
import dev.hawser.peer.message.Message.Probe;
import dev.hawser.peer.message.Message.Pull;
import dev.hawser.peer.message.Message.RepairRequest;
import dev.hawser.peer.message.Message.RepairResponse;
import dev.hawser.peer.message.Message.Report;
import dev.hawser.peer.message.Message.Resign;
import dev.hawser.peer.message.Message.RollAnswer;
import dev.hawser.peer.message.Message.RollCall;
import dev.hawser.peer.message.Message.RunRepairRequest;
import dev.hawser.peer.message.Message.SealedResign;
import dev.hawser.peer.message.Message.SliceEnd;
import dev.hawser.peer.message.Message.StandAside;
import dev.hawser.peer.message.Message.Trial;
import dev.hawser.peer.message.Message.TrialEcho;
import dev.hawser.peer.message.Message.VoteRefusal;
import dev.hawser.peer.message.Message.VoteRequest;
import dev.hawser.peer.message.Message.VoteResponse;
import dev.hawser.peer.message.Message.Vouched;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.ToldLoss;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.protocol.quorum.Vouch;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One network write to one peer: the messages of all shards that the two share. */
public record Frame(Hash cluster, List<Message> messages) {
    /** Above the largest catch-up message, which holds a shard's whole window of uncommitted entries. */
    public static final int MAX_BYTES = 16 << 20;
    public static final int MAX_MESSAGES = 1 << 14;
    private static final int FORMAT = 2;
    private static final int IN_HISTORY = 64;

    public void write(WireWriter out) {
        begin(cluster, out).list(messages, Frame::write);
    }

    static WireWriter begin(Hash cluster, WireWriter out) {
        return cluster.write(out.u8(FORMAT));
    }

    /** Refuses a frame that holds a kind of message which this release does not know. */
    public static Frame read(WireReader in) {
        return read(in, byte[]::new, () -> {
            throw new MalformedException("unknown message");
        });
    }

    /** Leaves out each message of a kind that this release does not know, and runs {@code unknown} for it. */
    public static Frame read(WireReader in, IntFunction<byte[]> blockArrays, Runnable unknown) {
        WireReader.require(in.u8() == FORMAT, "unknown frame format");
        Hash cluster = Hash.read(in);
        FrameEntries entries = new FrameEntries(cluster, blockArrays);
        int count = in.smallNumber();
        WireReader.require(count <= MAX_MESSAGES, "list too long");
        List<Message> messages = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            int outer = in.beginSized();
            Message message = read(in.u8(), in, entries);
            if (message == null) {
                unknown.run();
            } else {
                WireReader.require(!in.hasMore(), "trailing bytes");
                messages.add(message);
            }
            in.endSized(outer);
        }
        WireReader.require(!in.hasMore(), "trailing bytes");
        return new Frame(cluster, messages);
    }

    static void write(Message message, WireWriter out) {
        int start = out.beginSized();
        writeBody(message, out);
        out.endSized(start);
    }

    private static void writeBody(Message message, WireWriter out) {
        switch (message) {
            case Ack m -> m.incarnation().write(m.synced().write(start(0, m, out).number(m.term())))
                    .number(m.resendAfter() + 1).bool(m.wantsProof()).number(m.echo());
            case Append m -> start(1, m, out).number(m.term()).list(m.batches(), SealedBatch::write);
            case AnnounceTerm m -> m.proof().write(start(2, m, out).number(m.sent()));
            case Probe m -> start(3, m, out).number(m.id());
            case VoteRequest m -> m.ballot().write(start(4, m, out)).optional(m.tip(), SignedHead::write)
                    .optional(m.headTerm(), ElectionCertificate::write).optional(m.basis(), ElectionCertificate::write)
                    .number(m.directoryVersion());
            case VoteResponse m when m.lost().isEmpty() -> m.vote().write(m.ballot().write(start(5, m, out)));
            case VoteResponse m ->
                m.vote().write(m.ballot().write(start(72, m, out).list(m.lost(), ToldLoss::write)));
            case Resign m -> start(6, m, out).number(m.term()).number(m.successor());
            case SealedResign m -> m.seal().write(start(84, m, out).number(m.term()).number(m.successor()));
            case Trial m -> out.u8(85).i64(m.sentAt()).bytes(m.padding());
            case TrialEcho m -> out.u8(86).i64(m.sentAt());
            case PassOver m -> start(40, m, out).number(m.term());
            case StandAside m -> m.incarnation().write(start(41, m, out).number(m.term()));
            case VoteRefusal m -> start(42, m, out).number(m.term()).number(m.votedFor());
            case CosignRequest m -> m.body().write(start(7, m, out));
            case Cosignature m -> m.seal().write(m.body().write(start(8, m, out)));
            case CheckpointMessage m -> m.checkpoint().write(start(9, m, out));
            case RepairRequest m -> start(10, m, out).number(m.index());
            case RepairResponse m -> m.batch().write(start(11, m, out));
            case Entries m -> m.block().write(writeBeforeBlock(m, out));
            case BlockAck m -> m.root().write(out.u8(17)).bytes(m.excluded().toByteArray());
            case SliceEnd m -> out.u8(24).number(m.id()).u8(m.urgency().ordinal()).number(m.gainPercent());
            case Credit m -> out.u8(25).number(m.id()).number(m.sliceBytes());
            case Copy m -> m.run().write(start(18, m, out).number(m.term()));
            case RunRepairRequest m -> start(19, m, out).number(m.from());
            case CertifyRequest m -> m.statement().write(start(48, m, out));
            case CertifySeal m -> m.seal().write(m.statement().write(start(49, m, out)));
            case BaseOffer m -> m.certificate().write(start(50, m, out));
            case LinkedBaseOffer m -> {
                m.control().write(start(51, m, out));
                m.checkpoint().write(out);
            }
            case KeptRequest m -> start(52, m, out).number(m.readThrough());
            case Message.ReadBack m ->
                m.end().write(m.store().write(start(100, m, out)).bool(m.again()).number(m.after()));
            case Kept m ->
                start(53, m, out).number(m.passedOver()).number(m.readThrough()).number(m.certified()).bool(m.counts());
            case BaseRequest m -> m.base().write(start(54, m, out)).number(m.part());
            case BasePart m -> start(55, m, out).bytes(m.bytes());
            case RollCall m -> m.id().write(out.u8(56)).bytes(m.question());
            case RollAnswer m -> m.id().write(out.u8(57)).bytes(m.answer());
            case CommitRequest m -> out.u8(58).number(m.id());
            case CommitAnswer m -> out.u8(59).number(m.id()).number(m.commit());
            case InHistory m -> writeBody(m.message(), m.history().write(out.u8(IN_HISTORY)));
            case HistoryQuery m -> m.history().write(start(65, m, out).number(m.id()));
            case HistoryAnswer m -> m.history().writeOptional(start(66, m, out).number(m.id())).u8(m.hold().ordinal());
            case DirectoryHistory m -> m.history().write(out.u8(67)).bool(m.served());
            case Message.ApprovalRequest m -> startRuling(104, m, out).optional(m.order(), EraseOrder::write);
            case Message.Approval m -> m.seal().write(startRuling(105, m, out));
            case Message.DiskRoom m -> out.u8(112).number(m.bytes());
            case Message.StoreTrial m -> out.u8(113).bool(m.passed());
            case Pull m -> out.u8(12).number(m.after());
            case Deltas m -> out.u8(13).list(m.deltas(), Delta::write);
            case Vouched m -> m.vouch().write(out.u8(14));
            case Report m -> out.u8(15).u8(m.hopsLeft()).bool(m.byMap()).bytes(m.record());
        }
    }

    /** As {@link #write(Message, WireWriter)}, up to where the block's entries must follow. */
    static void writeBeforeEntries(Entries message, WireWriter out) {
        int start = out.beginSized();
        message.block().writeCounts(writeBeforeBlock(message, out)).endSized(start, message.block().encodedBytes());
    }

    private static WireWriter writeBeforeBlock(Entries message, WireWriter out) {
        message.seal().write(out.u8(16).bytes(message.skipped().toByteArray()));
        return out;
    }

    private static WireWriter startRuling(int type, Message.ForRuling message, WireWriter out) {
        return message.ruling().write(start(type, message, out).number(message.term()).number(message.control()));
    }

    private static WireWriter start(int type, Message.ForShard message, WireWriter out) {
        return Shards.write(message.shard(), out.u8(type));
    }

    private static @Nullable Message read(int type, WireReader in, FrameEntries entries) {
        return switch (type) {
            case 0 -> new Ack(Shards.read(in), in.number(), LogPosition.read(in), Incarnation.read(in), in.number() - 1,
                    in.bool(), in.number());
            case 1 -> new Append(Shards.read(in), in.number(), in.list(1 << 16, entries::readBatch));
            case 2 -> new AnnounceTerm(Shards.read(in), in.number(), ElectionCertificate.read(in));
            case 3 -> new Probe(Shards.read(in), in.number());
            case 4 -> new VoteRequest(Shards.read(in), Ballot.read(in), in.optional(SignedHead::read),
                    in.optional(ElectionCertificate::read), in.optional(ElectionCertificate::read), in.number());
            case 5 -> new VoteResponse(Shards.read(in), Ballot.read(in), Vote.read(in), List.of());
            case 72 -> {
                int shard = Shards.read(in);
                List<ToldLoss> lost = in.list(2 * Shards.MAX_MEMBERS, ToldLoss::read);
                WireReader.require(!lost.isEmpty(), "no lost member");
                yield new VoteResponse(shard, Ballot.read(in), Vote.read(in), lost);
            }
            case 6 -> new Resign(Shards.read(in), in.number(), in.smallNumber());
            case 84 -> new SealedResign(Shards.read(in), in.number(), in.smallNumber(), Seal.read(in));
            case 85 -> new Trial(in.i64(), in.bytes());
            case 86 -> new TrialEcho(in.i64());
            case 40 -> new PassOver(Shards.read(in), in.number());
            case 41 -> new StandAside(Shards.read(in), in.number(), Incarnation.read(in));
            case 42 -> new VoteRefusal(Shards.read(in), in.number(), in.smallNumber());
            case 7 -> new CosignRequest(Shards.read(in), CheckpointBody.read(in));
            case 8 -> new Cosignature(Shards.read(in), CheckpointBody.read(in), Seal.read(in));
            case 9 -> new CheckpointMessage(Shards.read(in), Checkpoint.read(in));
            case 10 -> new RepairRequest(Shards.read(in), in.number());
            case 11 -> new RepairResponse(Shards.read(in), entries.readBatch(in));
            case 112 -> new Message.DiskRoom(in.number());
            case 113 -> new Message.StoreTrial(in.bool());
            case 12 -> new Pull(in.number());
            case 13 -> new Deltas(in.list(1 << 12, from -> Delta.read(from, entries)));
            case 14 -> new Vouched(Vouch.read(in));
            case 15 -> new Report(in.u8(), in.bool(), in.bytes());
            case 16 -> {
                BitSet skipped = readEntrySet(in);
                Seal seal = Seal.read(in);
                yield new Entries(entries.readBlock(in), seal, skipped);
            }
            case 17 -> new BlockAck(Hash.read(in), readEntrySet(in));
            case 24 -> new SliceEnd(in.number(), in.choice(List.of(Urgency.values())), in.smallNumber());
            case 25 -> new Credit(in.number(), in.smallNumber());
            case 18 -> new Copy(Shards.read(in), in.number(), entries.readRun(in));
            case 19 -> new RunRepairRequest(Shards.read(in), in.number());
            case 48 -> new CertifyRequest(Shards.read(in), ArchiveStatement.read(in));
            case 49 -> new CertifySeal(Shards.read(in), ArchiveStatement.read(in), Seal.read(in));
            case 50 -> new BaseOffer(Shards.read(in), ArchiveCertificate.read(in));
            case 51 -> new LinkedBaseOffer(Shards.read(in), entries.readBatch(in), Checkpoint.read(in));
            case 52 -> new KeptRequest(Shards.read(in), in.number());
            case 100 -> new Message.ReadBack(Shards.read(in), ArchiveLocation.read(in), in.bool(), in.number(),
                    LogPosition.read(in));
            case 53 -> new Kept(Shards.read(in), in.number(), in.number(), in.number(), in.bool());
            case 54 -> new BaseRequest(Shards.read(in), Hash.read(in), in.smallNumber());
            case 55 -> new BasePart(Shards.read(in), in.bytes());
            case 56 -> new RollCall(Id128.read(in), in.bytes());
            case 57 -> new RollAnswer(Id128.read(in), in.bytes());
            case 58 -> new CommitRequest(in.number());
            case 59 -> new CommitAnswer(in.number(), in.number());
            case 67 -> new DirectoryHistory(RecoveryRecord.read(in), in.bool());
            case 104 -> new Message.ApprovalRequest(Shards.read(in), in.number(), in.number(), Ruling.read(in),
                    in.optional(EraseOrder::read));
            case 105 -> new Message.Approval(Shards.read(in), in.number(), in.number(), Ruling.read(in), Seal.read(in));
            case IN_HISTORY -> readInHistory(in, entries);
            case 65 -> new HistoryQuery(Shards.read(in), in.number(), Id128.read(in));
            case 66 -> new HistoryAnswer(Shards.read(in), in.number(), RecoveryRecord.readOptional(in),
                    in.choice(List.of(HistoryAnswer.Hold.values())));
            default -> null;
        };
    }

    private static @Nullable Message readInHistory(WireReader in, FrameEntries entries) {
        Id128 history = Id128.read(in);
        int type = in.u8();
        WireReader.require(type != IN_HISTORY && !history.equals(Id128.ZERO), "a message has one named history");
        return switch (read(type, in, entries)) {
            case null -> null;
            case Message.ForShard message -> new InHistory(history, message);
            default -> throw new MalformedException("only a shard has histories");
        };
    }

    private static BitSet readEntrySet(WireReader in) {
        int length = in.smallNumber();
        WireReader.require(length <= Block.MAX_ENTRIES / Byte.SIZE, "too many entries in a set");
        byte[] bits = in.raw(length);
        WireReader.require(length == 0 || bits[length - 1] != 0, "padded set");
        return BitSet.valueOf(bits);
    }
}
