package dev.hawser.sim.world;

import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Claim;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Voice;
import java.util.HexFormat;
import java.util.List;

/** Short descriptions, for traces and violations. */
public final class Words {
    private Words() {}

    public static String of(Position position) {
        return position.term() + "." + position.index() + "/" + brief(position.hash().a());
    }

    public static String of(Entry entry) {
        return "s" + entry.shard() + " " + of(entry.position()) + " " + switch (entry.body()) {
            case Batch batch -> batch.draft().tenant() + "/" + batch.draft().stream() + " v" + batch.firstVersion()
                    + " " + ids(batch.draft().events());
            case Control control -> of(control.roster()) + " directory " + control.directoryVersion();
        };
    }

    public static String of(Roster roster) {
        String move = roster.target() == roster.generation()
                ? ""
                : (roster.joint() ? " joint g" : " learners g") + roster.target() + roster.incoming();
        return "g" + roster.generation() + roster.voters() + move + " " + roster.members().stream()
                .map(seat -> seat.node() + ":" + brief(seat.nonce()) + ":" + rank(seat.keyFloor())).toList();
    }

    public static String of(Voice voice) {
        return voice.standing() + ":" + brief(voice.nonce());
    }

    public static String of(Replica replica) {
        return "term " + replica.term() + " leader " + replica.leader() + (replica.leads() ? " (self) " : " ")
                + of(replica.voice()) + " commit " + of(replica.chain().committed()) + " last "
                + of(replica.chain().last()) + " " + of(replica.chain().roster());
    }

    public static String of(Message message) {
        String shard = message instanceof Message.ForShard bound ? " s" + bound.shard() + " " : " ";
        return message.getClass().getSimpleName() + shard + switch (message) {
            case Message.Append m -> "term " + m.term() + " " + of(m.runs().getFirst().first().position()) + ".."
                    + of(m.runs().getLast().last().position());
            case Message.Ack m -> "term " + m.term() + " " + of(m.synced()) + " " + of(m.voice())
                    + (m.resendAfter() < 0 ? "" : " resend after " + m.resendAfter())
                    + (m.wantsProof() ? " wants proof" : "") + (m.echo() == 0 ? "" : " echo");
            case Message.ShowTerm m -> of(m.proof().ballot()) + " sent " + m.sent();
            case Message.Canvass m -> of(m.ballot());
            case Message.Grant m -> of(m.ballot()) + " " + of(m.vote().voice());
            case Message.Resign m -> "term " + m.term() + " successor " + m.successor();
            case Message.AskAttest m -> of(m.claim());
            case Message.Attest m -> of(m.claim());
            case Message.Proven m -> of(m.checkpoint().claim());
            case Message.Fetch m -> "index " + m.index();
            case Message.Pull m -> "after " + m.after();
            case Message.Deltas m -> m.deltas().stream().map(delta -> of(delta.checkpoint().claim())).toList();
            default -> "";
        };
    }

    public static String of(Request request) {
        return switch (request) {
            case Request.Append r -> "append " + r.tenant() + "/" + r.stream() + " " + ids(r.events())
                    + (r.expectedVersion() < 0 ? "" : " expecting " + r.expectedVersion());
            case Request.Read r -> (r.token() == null ? "fresh read " : "token read ") + r.tenant() + "/" + r.stream();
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
        return (ballot.binding() ? "vote" : "pre-vote") + " term " + ballot.term() + " for " + ballot.candidate()
                + " last " + of(ballot.last());
    }

    private static String of(Claim claim) {
        return of(claim.position()) + " g" + claim.generation();
    }

    private static String ids(List<Event> events) {
        return events.stream().map(Event::id).toList().toString();
    }

    private static String brief(long bits) {
        return HexFormat.of().toHexDigits(bits).substring(0, 4);
    }
}
