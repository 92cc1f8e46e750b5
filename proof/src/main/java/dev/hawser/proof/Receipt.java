package dev.hawser.proof;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.BatchFormat;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.SaltedEvent;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Proof that one event was committed. {@link ReceiptJson} is its form in a file. */
public record Receipt(BatchFormat format, String tenant, String stream, long version, long timeMillis, Event event,
        Proof proof) {
    /**
     * The rest of the event's entry, and a checkpoint on that very entry.
     *
     * @param salt the event's; in format 1 the other events share it
     * @param before digests of the events before it in the same append
     */
    public record Proof(TrustEvidence evidence, Checkpoint checkpoint, Hash previous, Id128 salt, List<Hash> before,
            List<Hash> after) {
        void write(WireWriter out) {
            checkpoint.write(evidence.write(out));
            salt.write(previous.write(out)).list(before, Hash::write).list(after, Hash::write);
        }

        static Proof read(WireReader in) {
            return new Proof(TrustEvidence.read(in), Checkpoint.read(in), Hash.read(in), Id128.read(in),
                    in.list(Limits.APPEND_EVENTS, Hash::read), in.list(Limits.APPEND_EVENTS, Hash::read));
        }
    }

    public static Receipt of(Entry entry, long version, Checkpoint checkpoint, TrustEvidence evidence) {
        EventBatch eventBatch = (EventBatch) entry.body();
        UnsequencedAppend unsequenced = eventBatch.unsequenced();
        int at = (int) (version - eventBatch.firstVersion());
        List<Hash> digests = unsequenced.eventDigests();
        SaltedEvent salted = unsequenced.salted().get(at);
        return new Receipt(unsequenced.format(), unsequenced.tenant(), unsequenced.stream(), version,
                eventBatch.timeMillis(), salted.event(),
                new Proof(evidence, checkpoint, entry.header().previous(), salted.salt(), digests.subList(0, at),
                        digests.subList(at + 1, digests.size())));
    }

    public CheckpointBody body() {
        return proof.checkpoint.body();
    }

    /** Throws {@link ProofException} unless the event, exactly as given here, was committed in the trusted cluster. */
    public void verify(TrustRoot root) {
        proof.evidence.verify(root, List.of(proof.checkpoint));
        Attestation attested = proof.evidence.attestation();
        int shard = body().shard();
        LogPosition committed = body().position();
        if (!attested.tenant().equals(tenant) || attested.shards().shardOf(stream) != shard) {
            throw ProofException.at(shard, committed.index(), "the proof is for another tenant or stream");
        }
        long firstVersion = version - proof.before.size();
        if (firstVersion < 1 || !position(attested.id(), firstVersion).equals(committed)) {
            throw ProofException.at(shard, committed.index(), "the event is not the one that was committed");
        }
    }

    private LogPosition position(Id128 tenantId, long firstVersion) {
        List<Hash> digests = new ArrayList<>(proof.before);
        digests.add(format.eventDigest(proof.salt, event));
        digests.addAll(proof.after);
        WireWriter header = format.writeHeader(new WireWriter(), tenantId, tenant, stream, proof.salt, digests.size());
        Hash body = format.digest(firstVersion, timeMillis, header.array(), 0, header.size(), digests);
        LogPosition claimed = body().position();
        return new Header(body().shard(), claimed.term(), claimed.index(), proof.previous,
                Header.ownerTag(tenantId, claimed.index()), body).position(proof.evidence.cluster());
    }
}
