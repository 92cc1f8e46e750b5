package dev.hawser.proof;

import dev.hawser.api.Limits;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/** The start of an export: whose it is, and one checkpoint for each of the tenant's shards, in their order. */
public record ExportHead(Grounds grounds, List<Checkpoint> checkpoints) {
    public Attestation tenant() {
        return grounds.attestation();
    }

    void verify(TrustRoot root) {
        grounds.verify(root, checkpoints);
        List<Integer> covered = checkpoints.stream().map(checkpoint -> checkpoint.claim().shard()).toList();
        ProofException.require(covered.equals(tenant().shards().shards()),
                "it covers shards " + covered + ", and the tenant lives on " + tenant().shards().shards());
    }

    public byte[] encode() {
        return grounds.write(new WireWriter()).list(checkpoints, Checkpoint::write).toBytes();
    }

    public static ExportHead decode(byte[] bytes) {
        try {
            return WireReader.whole(bytes,
                    in -> new ExportHead(Grounds.read(in), in.list(Limits.TENANT_SHARDS, Checkpoint::read)));
        } catch (MalformedException e) {
            throw new ProofException("its head is damaged: " + e.getMessage());
        }
    }
}
