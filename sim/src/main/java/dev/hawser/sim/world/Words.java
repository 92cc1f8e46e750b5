package dev.hawser.sim.world;

import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.TenantStub;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.Incarnation;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Short descriptions, for traces and violations. */
public final class Words {
    private Words() {}

    public static String of(LogPosition position) {
        return position.term() + "." + position.index() + "/" + brief(position.hash().a());
    }

    public static String of(Entry entry) {
        return "s" + entry.shard() + " " + of(entry.position()) + " " + switch (entry.body()) {
            case EventsBody events -> events.sections().stream()
                    .map(section -> section.unsequenced().tenant() + "/" + section.unsequenced().stream()
                            + " v" + section.firstVersion() + " "
                            + (section.hasStubs() ? "removed" : ids(section.unsequenced().events())))
                    .collect(Collectors.joining(" and "));
            case TenantStub _ -> "removed";
            case RulingEntry ruling -> ruling.ruling().toString();
            case ControlEntry controlEntry ->
                of(controlEntry.configuration()) + " directory " + controlEntry.directoryVersion();
        };
    }

    public static String of(Configuration configuration) {
        String move = !configuration.isMoving()
                ? ""
                : (configuration.joint() ? " joint g" : " learners g") + configuration.target()
                        + configuration.incoming();
        return "g" + configuration.generation() + configuration.voters() + move + " " + configuration.members().stream()
                .map(seat -> seat.node() + ":" + brief(seat.incarnationId()) + ":" + rank(seat.keyFloor())).toList();
    }

    public static String of(Incarnation incarnation) {
        return incarnation.recoveryStatus() + ":" + brief(incarnation.incarnationId());
    }

    public static String of(Replica replica) {
        return "term " + replica.term() + " leader " + replica.leader() + (replica.leads() ? " (self) " : " ")
                + of(replica.incarnation()) + " commit " + of(replica.log().committed()) + " last "
                + of(replica.log().last()) + " " + of(replica.log().configuration());
    }

    public static String of(Message message) {
        String shard = message instanceof Message.ForShard bound ? " s" + bound.shard() + " " : " ";
        return message.getClass().getSimpleName() + shard + switch (message) {
            case Message.Append m -> "term " + m.term() + " " + of(m.batches().getFirst().first().position()) + ".."
                    + of(m.batches().getLast().last().position());
            case Message.InHistory m -> brief(m.history().high()) + " " + of(m.message());
            case Message.Copy m -> "term " + m.term() + " " + m.run().firstIndex() + ".." + of(m.run().end());
            case Message.RunRepairRequest m -> "from " + m.from();
            case Message.Ack m -> "term " + m.term() + " " + of(m.synced()) + " " + of(m.incarnation())
                    + (m.resendAfter() < 0 ? "" : " resend after " + m.resendAfter())
                    + (m.wantsProof() ? " wants proof" : "") + (m.echo() == 0 ? "" : " echo");
            case Message.Entries m -> m.block().root().toString().substring(0, 4) + " skips " + m.skipped() + " of "
                    + IntStream.range(0, m.block().size())
                            .mapToObj(i -> "s" + m.block().shard(i) + " " + of(m.block().entry(i).position())).toList();
            case Message.BlockAck m -> m.root().toString().substring(0, 4) + " excludes " + m.excluded();
            case Message.AnnounceTerm m -> of(m.proof().ballot()) + " sent " + m.sent();
            case Message.VoteRequest m -> of(m.ballot());
            case Message.VoteResponse m -> of(m.ballot()) + " " + of(m.vote().incarnation());
            case Message.VoteRefusal m -> "term " + m.term() + " voted for " + m.votedFor();
            case Message.SealedResign m -> "term " + m.term() + " successor " + m.successor();
            case Message.Resign m -> "term " + m.term() + " successor " + m.successor();
            case Message.CertifyRequest m -> "through " + m.statement().end().index();
            case Message.CertifySeal m -> "through " + m.statement().end().index();
            case Message.BaseOffer m -> "through " + m.certificate().through();
            case Message.LinkedBaseOffer m -> "in entry " + m.control().firstIndex();
            case Message.BaseRequest m -> "part " + m.part();
            case Message.BasePart m -> m.bytes().length + " bytes";
            case Message.KeptRequest m -> "through " + m.readThrough();
            case Message.ReadBack m -> "after " + m.after() + " through " + m.end().index();
            case Message.Kept m -> "after " + m.passedOver() + ", read through " + m.readThrough();
            case Message.PassOver m -> "term " + m.term();
            case Message.StandAside m -> "term " + m.term() + " " + of(m.incarnation());
            case Message.CosignRequest m -> of(m.body());
            case Message.Cosignature m -> of(m.body());
            case Message.CheckpointMessage m -> of(m.checkpoint().body());
            case Message.RepairRequest m -> "index " + m.index();
            case Message.Pull m -> "after " + m.after();
            case Message.Deltas m -> m.deltas().stream().map(delta -> of(delta.checkpoint().body())).toList();
            default -> "";
        };
    }

    public static String of(Request request) {
        return switch (request) {
            case Request.Append r -> "append " + r.tenant() + "/" + r.stream() + " " + ids(r.events())
                    + (r.expectedVersion() < 0 ? "" : " expecting " + r.expectedVersion());
            case Request.Atomic r -> "atomic " + r.tenant() + " " + r.appends().stream()
                    .map(part -> part.stream() + " at " + part.expectedVersion() + " " + ids(part.events())).toList();
            case Request.Read r -> (r.token() == null ? "fresh read " : "token read ") + r.tenant() + "/" + r.stream();
            case Request.Erase r -> "erase " + r.tenant() + "/" + r.stream();
            case Request.Usage r -> "usage " + r.tenant() + " s" + r.shard();
            case Request.Streams r -> "list " + r.tenant() + " s" + r.shard();
            case Request.Feed r -> "feed " + r.tenant() + " s" + r.shard() + " after " + r.after();
            default -> request.getClass().getSimpleName();
        };
    }

    public static String of(Reply reply) {
        return switch (reply) {
            case Reply.Appended r ->
                (r.duplicate() ? "duplicate v" : "appended " + r.written() + " to v") + r.version();
            case Reply.Page r -> r.events().size() + " events, head " + r.head();
            case Reply.FeedPage r -> r.events().size() + " events through " + r.through();
            case Reply.Failure r -> r.code() + " (" + r.message() + ")";
            default -> reply.getClass().getSimpleName();
        };
    }

    public static String rank(long rank) {
        return rank == KeyRank.NONE_VALID ? "removed" : KeyRank.authority(rank) + "." + KeyRank.epoch(rank);
    }

    private static String of(Ballot ballot) {
        return (ballot.preVote() ? "pre-vote" : "vote") + " term " + ballot.term() + " for " + ballot.candidate()
                + " last " + of(ballot.last());
    }

    private static String of(CheckpointBody body) {
        return of(body.position()) + " g" + body.generation();
    }

    private static String ids(List<Event> events) {
        return events.stream().map(Event::id).toList().toString();
    }

    private static String brief(long bits) {
        return HexFormat.of().toHexDigits(bits).substring(0, 4);
    }
}
