package dev.hawser.proof;

import dev.hawser.api.Limits;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The start of an export: whose it is, and one checkpoint for each of the tenant's shards, in their order.
 *
 * @param completeness null in format 1, where any checkpoint may end a shard, however old
 */
public record ExportHead(TrustEvidence evidence, List<Checkpoint> checkpoints, @Nullable Completeness completeness) {
    /** Shows that no shard is cut short: for each, in order, its members' answers to the one challenge. */
    public record Completeness(String challenge, List<List<End>> ends) {
        /** The export holds all that was acknowledged before this time, by the slowest of its signers' clocks. */
        public long asOfMillis() {
            return ends.stream().flatMap(List::stream).mapToLong(End::timeMillis).min().orElseThrow();
        }
    }

    /** A head with those of each shard's answers that hold, so that one member's bad answer does not spoil it. */
    public static ExportHead of(TrustEvidence evidence, List<Checkpoint> checkpoints, String challenge,
            List<List<End>> answers) {
        Members members = new Members(evidence, TrustRoot.ofIssuer(evidence.cluster(), evidence));
        return new ExportHead(evidence, checkpoints, new Completeness(challenge,
                IntStream.range(0, checkpoints.size()).mapToObj(at -> answers.get(at).stream()
                        .filter(end -> holds(members, checkpoints.get(at).body(), challenge, end)).toList())
                        .toList()));
    }

    private static boolean holds(Members members, CheckpointBody body, String challenge, End end) {
        try {
            members.requireEnd(body, challenge, end);
            return true;
        } catch (ProofException e) {
            return false;
        }
    }

    public Attestation tenant() {
        return evidence.attestation();
    }

    public @Nullable String challenge() {
        return completeness == null ? null : completeness.challenge;
    }

    /** Throws {@link ProofException} unless the export answers this challenge. */
    public void requireChallenge(String expected) {
        ProofException.require(completeness != null,
                "it is of format 1, which answers no challenge; export again with --challenge");
        ProofException.require(expected.equals(challenge()), "it answers another challenge: \"" + challenge() + "\"");
    }

    /** Throws {@link ProofException} unless the head holds. It says nothing of the pages. */
    public void verify(TrustRoot root) {
        Members members = new Members(evidence, root);
        checkpoints.forEach(members::requireSigned);
        List<Integer> covered = checkpoints.stream().map(checkpoint -> checkpoint.body().shard()).toList();
        ProofException.require(covered.equals(tenant().shards().shards()),
                "it covers shards " + covered + ", and the tenant lives on " + tenant().shards().shards());
        if (completeness != null) {
            ProofException.require(completeness.ends.size() == checkpoints.size(),
                    "it has ends for " + completeness.ends.size() + " of " + checkpoints.size() + " shards");
            for (int at = 0; at < checkpoints.size(); at++) {
                members.requireEnds(checkpoints.get(at).body(), completeness.challenge, completeness.ends.get(at));
            }
        }
    }

    /** The ends of the shard that has this place among the checkpoints. */
    List<End> ends(int at) {
        return completeness == null ? List.of() : completeness.ends.get(at);
    }

    int format() {
        return completeness == null ? 1 : tenant().isFormat4() ? ExportFile.NEWEST : 2;
    }

    byte[] encode() {
        WireWriter out = evidence.write(new WireWriter()).list(checkpoints, Checkpoint::write);
        if (completeness != null) {
            out.string(completeness.challenge).list(completeness.ends, (ends, to) -> to.list(ends, End::write));
        }
        return out.toBytes();
    }

    static ExportHead decode(int format, byte[] bytes) {
        try {
            return WireReader.whole(bytes,
                    in -> new ExportHead(TrustEvidence.read(in), in.list(Limits.TENANT_SHARDS, Checkpoint::read),
                            format == 1
                                    ? null
                                    : new Completeness(in.string(),
                                            in.list(Limits.TENANT_SHARDS,
                                                    from -> from.list(Shards.MAX_MEMBERS, End::read)))));
        } catch (MalformedException e) {
            throw new ProofException("its head is damaged: " + e.getMessage());
        }
    }
}
