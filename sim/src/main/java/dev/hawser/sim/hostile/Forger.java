package dev.hawser.sim.hostile;

import dev.hawser.api.Event;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Draft;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import dev.hawser.protocol.quorum.TermProof;
import dev.hawser.protocol.quorum.Voice;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.sim.world.World;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds well-formed messages with any of the cluster's real keys. */
public final class Forger {
    private final World world;

    public Forger(World world) {
        this.world = world;
    }

    public byte[] frame(Message... messages) {
        return world.network.encode(new Frame(world.cluster(), List.of(messages)));
    }

    /** A tenant's event that no client sent. */
    public Batch batch(String tenant, String stream) {
        Tenant owner = Objects.requireNonNull(world.history.directory().tenant(tenant));
        Event event = Event.json("forged" + world.dice.nextInt(1000), "", "{}");
        return new Batch(world.history.stream(tenant, stream).size() + 1, 0,
                new Draft(owner.id(), tenant, stream, Id128.random(world.dice), List.of(event)));
    }

    public Run run(Signer sealer, int shard, long term, Position after, Body body) {
        Entry entry = new Entry(world.cluster(), shard, term, after.index() + 1, after.hash(), body);
        return new Run(List.of(entry), sealer.seal(entry.hash()));
    }

    /** Each voter claims to be sure, as the incarnation that the roster seats. */
    public TermProof proof(Ballot ballot, Roster roster, List<Signer> voters) {
        return new TermProof(ballot, voters.stream().map(voter -> vote(voter, ballot,
                new Voice(Objects.requireNonNull(roster.member(voter.enrolment().node())).nonce(), Standing.SURE)))
                .toList());
    }

    public Vote vote(Signer voter, Ballot ballot, Voice voice) {
        return new Vote(voice, voter.seal(ballot.digest(world.cluster(), voice)));
    }

    /** The message with this key's true signature in the place of its author's, or null if it has none. */
    @Nullable
    Message signAs(Signer signer, Message message) {
        return switch (message) {
            case Message.Append m -> new Message.Append(m.shard(), m.term(),
                    m.runs().stream().map(run -> signAs(signer, run)).toList());
            case Message.Copy m -> new Message.Copy(m.shard(), signAs(signer, m.run()));
            case Message.Grant m ->
                new Message.Grant(m.shard(), m.ballot(), vote(signer, m.ballot(), m.vote().voice()));
            case Message.Attest m -> new Message.Attest(m.shard(), m.claim(),
                    signer.seal(m.claim().digest(world.cluster())));
            default -> null;
        };
    }

    private static Run signAs(Signer signer, Run run) {
        return run.entries().isEmpty() ? run : new Run(run.entries(), signer.seal(run.last().hash()));
    }
}
