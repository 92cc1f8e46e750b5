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
import dev.hawser.protocol.log.Sections;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Proof that one event was committed. {@link ReceiptJson} is its form in a file. */
public record Receipt(BatchFormat format, String tenant, String stream, long version, long timeMillis, Event event,
        Proof proof) {
    /**
     * The rest of the event's entry, and a checkpoint on that very entry.
     *
     * @param salt the event's; in format 1 the other events share it
     * @param before digests of the events before it in the same section
     * @param siblings null unless the entry has several sections
     */
    public record Proof(TrustEvidence evidence, Checkpoint checkpoint, Hash previous, Id128 salt, List<Hash> before,
            List<Hash> after, @Nullable Siblings siblings) {
        void write(WireWriter out, boolean format4) {
            checkpoint.write(evidence.write(out));
            salt.write(previous.write(out)).list(before, Hash::write).list(after, Hash::write);
            if (format4) {
                out.optional(siblings, Siblings::write);
            }
        }

        static Proof read(WireReader in, boolean format4) {
            return new Proof(TrustEvidence.read(in), Checkpoint.read(in), Hash.read(in), Id128.read(in),
                    in.list(Limits.APPEND_EVENTS, Hash::read), in.list(Limits.APPEND_EVENTS, Hash::read),
                    format4 ? in.optional(Siblings::read) : null);
        }
    }

    /** The digests of the entry's other sections. Each covers salted events, so it lets nobody test a guess at a name. */
    public record Siblings(boolean atomic, List<Hash> before, List<Hash> after) {
        static Siblings of(Sections body, int section) {
            List<Hash> digests = body.sections().stream().map(EventBatch::digest).toList();
            return new Siblings(body.atomic(), digests.subList(0, section),
                    digests.subList(section + 1, digests.size()));
        }

        void write(WireWriter out) {
            out.bool(atomic).list(before, Hash::write).list(after, Hash::write);
        }

        static Siblings read(WireReader in) {
            return new Siblings(in.bool(), in.list(Limits.APPEND_STREAMS, Hash::read),
                    in.list(Limits.APPEND_STREAMS, Hash::read));
        }
    }

    public static Receipt of(Entry entry, int section, long version, Checkpoint checkpoint, TrustEvidence evidence) {
        EventBatch eventBatch = entry.body().sections().get(section);
        UnsequencedAppend unsequenced = eventBatch.unsequenced();
        int at = (int) (version - eventBatch.firstVersion());
        List<Hash> digests = unsequenced.eventDigests();
        SaltedEvent salted = unsequenced.salted().get(at);
        return new Receipt(unsequenced.format(), unsequenced.tenant(), unsequenced.stream(), version,
                eventBatch.timeMillis(), salted.event(),
                new Proof(evidence, checkpoint, entry.header().previous(), salted.salt(), digests.subList(0, at),
                        digests.subList(at + 1, digests.size()),
                        entry.body() instanceof Sections several ? Siblings.of(several, section) : null));
    }

    /** Whether it holds anything that a verifier from before format 4 does not know. */
    boolean isFormat4() {
        return proof.siblings != null || event.occurredAt() != null || proof.evidence.attestation().isFormat4();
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
        List<Hash> digests = around(proof.before, format.eventDigest(proof.salt, event), proof.after);
        WireWriter header = format.writeHeader(new WireWriter(), tenantId, tenant, stream, proof.salt, digests.size());
        Hash section = format.digest(firstVersion, timeMillis, header.array(), 0, header.size(), digests);
        Siblings others = proof.siblings;
        Hash body = others == null
                ? section
                : Sections.digest(others.atomic, around(others.before, section, others.after));
        LogPosition claimed = body().position();
        return new Header(body().shard(), claimed.term(), claimed.index(), proof.previous,
                Header.ownerTag(tenantId, claimed.index()), body).position(proof.evidence.cluster());
    }

    private static List<Hash> around(List<Hash> before, Hash own, List<Hash> after) {
        return Stream.of(before, List.of(own), after).flatMap(List::stream).toList();
    }
}
