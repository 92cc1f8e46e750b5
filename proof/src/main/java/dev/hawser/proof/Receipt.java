package dev.hawser.proof;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Draft;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.Claim;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Proof that one event was committed. {@link ReceiptJson} is its form in a file. */
public record Receipt(String tenant, String stream, long version, long timeMillis, Event event, Proof proof) {
    /**
     * The rest of the event's entry, and a checkpoint on that very entry.
     *
     * @param before digests of the events before it in the same append
     */
    public record Proof(Grounds grounds, Checkpoint checkpoint, Hash previous, Id128 salt, List<Hash> before,
            List<Hash> after) {
        void write(WireWriter out) {
            checkpoint.write(grounds.write(out));
            salt.write(previous.write(out)).list(before, Hash::write).list(after, Hash::write);
        }

        static Proof read(WireReader in) {
            return new Proof(Grounds.read(in), Checkpoint.read(in), Hash.read(in), Id128.read(in),
                    in.list(Limits.APPEND_EVENTS, Hash::read), in.list(Limits.APPEND_EVENTS, Hash::read));
        }
    }

    public static Receipt of(Entry entry, long version, Checkpoint checkpoint, Grounds grounds) {
        Batch batch = (Batch) entry.body();
        Draft draft = batch.draft();
        int at = (int) (version - batch.firstVersion());
        List<Hash> digests = draft.eventDigests();
        return new Receipt(draft.tenant(), draft.stream(), version, batch.timeMillis(), draft.events().get(at),
                new Proof(grounds, checkpoint, entry.header().previous(), draft.salt(), digests.subList(0, at),
                        digests.subList(at + 1, digests.size())));
    }

    public Claim claim() {
        return proof.checkpoint.claim();
    }

    /** Throws {@link ProofException} unless the event, exactly as given here, was committed in the trusted cluster. */
    public void verify(TrustRoot root) {
        proof.grounds.verify(root, List.of(proof.checkpoint));
        Attestation attested = proof.grounds.attestation();
        int shard = claim().shard();
        Position committed = claim().position();
        if (!attested.tenant().equals(tenant) || attested.shards().shardOf(stream) != shard) {
            throw ProofException.at(shard, committed.index(), "the proof is for another tenant or stream");
        }
        long firstVersion = version - proof.before.size();
        if (firstVersion < 1 || !position(attested.id(), firstVersion).equals(committed)) {
            throw ProofException.at(shard, committed.index(), "the event is not the one that was committed");
        }
    }

    private Position position(Id128 tenantId, long firstVersion) {
        List<Hash> digests = new ArrayList<>(proof.before);
        digests.add(Draft.eventDigest(proof.salt, event));
        digests.addAll(proof.after);
        WireWriter names = tenantId.write(Domain.BODY.begin().number(firstVersion).number(timeMillis));
        Hash body = Sha256.of(proof.salt.write(names.string(tenant).string(stream)).list(digests, Hash::write));
        Position claimed = claim().position();
        return new Header(claim().shard(), claimed.term(), claimed.index(), proof.previous,
                Header.ownerTag(tenantId, claimed.index()), body).position(proof.grounds.cluster());
    }
}
