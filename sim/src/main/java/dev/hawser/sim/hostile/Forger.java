package dev.hawser.sim.hostile;

import dev.hawser.api.Event;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.BitSet;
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
    public EventBatch eventBatch(String tenant, String stream) {
        Tenant owner = Objects.requireNonNull(world.history.directory().tenant(tenant));
        Event event = Event.json("forged" + world.dice.nextInt(1000), "", "{}");
        return new EventBatch(world.history.stream(tenant, stream).size() + 1, 0,
                new UnsequencedAppend(owner.id(), tenant, stream, Id128.random(world.dice), List.of(event)));
    }

    public SealedBatch batch(Signer sealer, int shard, long term, LogPosition after, Body body) {
        Entry entry = new Entry(world.cluster(), shard, term, after.index() + 1, after.hash(), body);
        return new SealedBatch(List.of(entry), sealer.seal(entry.hash()));
    }

    /** A chain of these bodies, with a seal on the last. */
    public Run run(Signer sealer, int shard, long term, LogPosition after, List<? extends Body> bodies) {
        List<Entry> entries = chain(world.cluster(), shard, term, after, bodies);
        return Run.of(world.cluster(), new SealedBatch(entries, sealer.seal(entries.getLast().hash())));
    }

    static List<Entry> chain(Hash cluster, int shard, long term, LogPosition after, List<? extends Body> bodies) {
        List<Entry> entries = new ArrayList<>();
        for (Body body : bodies) {
            LogPosition before = entries.isEmpty() ? after : entries.getLast().position();
            entries.add(new Entry(cluster, shard, term, before.index() + 1, before.hash(), body));
        }
        return entries;
    }

    /** The runs' entries as one block, with none skipped. */
    public Message.Entries block(Signer sealer, List<SealedBatch> batches) {
        Block block = Block.of(world.cluster(), batches.stream().flatMap(batch -> batch.entries().stream()).toList());
        return new Message.Entries(block, sealer.seal(block.root()), new BitSet());
    }

    /** Each voter claims to be recovered, as the incarnation that the configuration seats. */
    public ElectionCertificate proof(Ballot ballot, Configuration configuration, List<Signer> voters) {
        return new ElectionCertificate(ballot, voters.stream().map(voter -> vote(voter, ballot,
                new Incarnation(
                        Objects.requireNonNull(configuration.member(voter.keyCertificate().node())).incarnationId(),
                        RecoveryStatus.RECOVERED)))
                .toList());
    }

    public Vote vote(Signer voter, Ballot ballot, Incarnation incarnation) {
        return new Vote(incarnation, voter.seal(ballot.digest(world.cluster(), incarnation)));
    }

    /** The message with this key's true signature in the place of its author's, or null if it has none. */
    @Nullable
    Message signAs(Signer signer, Message message) {
        return switch (message) {
            case Message.Append m -> new Message.Append(m.shard(), m.term(),
                    m.batches().stream().map(batch -> signAs(signer, batch)).toList());
            case Message.Copy m ->
                new Message.Copy(m.shard(), m.term(), Run.of(world.cluster(), signAs(signer, m.run().batch())));
            case Message.Entries m -> new Message.Entries(m.block(), signer.seal(m.block().root()), m.skipped());
            case Message.RepairResponse m -> new Message.RepairResponse(m.shard(), signAs(signer, m.batch()));
            case Message.VoteResponse m ->
                new Message.VoteResponse(m.shard(), m.ballot(), vote(signer, m.ballot(), m.vote().incarnation()),
                        m.lost());
            case Message.Cosignature m -> new Message.Cosignature(m.shard(), m.body(),
                    signer.seal(m.body().digest(world.cluster())));
            default -> null;
        };
    }

    private static SealedBatch signAs(Signer signer, SealedBatch batch) {
        return batch.entries().isEmpty() ? batch : new SealedBatch(batch.entries(), signer.seal(batch.last().hash()));
    }
}
