package dev.hawser.protocol.trust;

import dev.hawser.api.KeyRank;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Ed25519Library;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SealChecker;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What follows from a cluster's id: its authorities, each signed by the one before, and the directory's members, each
 * generation named by a majority of an earlier one. Every method throws {@link ProofException} at the first bad link.
 */
public final class TrustChain {
    /** The members of the directory, as far as the chain has been followed. */
    public record Generation(int number, List<Integer> voters) {}

    private final Hash cluster;
    private final List<VerifyingKey> authorities = new ArrayList<>();
    private final SealChecker checker;
    private int eraEpoch;

    /**
     * @param firstAuthority from a genesis that hashes to {@code cluster}
     * @param named the keys that the caller's own root gives, in hex by epoch. A drill's authority has no other support.
     */
    public TrustChain(Hash cluster, VerifyingKey firstAuthority, List<KeyCertificate> successions,
            Map<Integer, String> named, Ed25519Library library) {
        this.cluster = cluster;
        authorities.add(firstAuthority);
        for (KeyCertificate next : successions) {
            int epoch = authorities.size();
            boolean isNamedEra = epoch == eraEpoch && next.key().bits().toString().equals(named.get(epoch));
            ProofException.require(next.node() == 0 && next.rank() == KeyRank.of(epoch, 0)
                    && (isNamedEra
                            || library.verifier(authorities.get(epoch - 1)).signed(next.digest(cluster),
                                    next.signature())),
                    unendorsed(epoch));
            eraEpoch = next.marksEra(authorities.get(epoch - 1)) ? epoch + 1 : eraEpoch;
            authorities.add(next.key());
        }
        checker = new SealChecker(cluster, epoch -> epoch < authorities.size() ? authorities.get(epoch) : null,
                SealChecker.FEW_SIGNATURES, library);
    }

    public static String unendorsed(int epoch) {
        return "authority " + epoch + " is not signed by the one before it, so it is forged or from a restore drill";
    }

    /** By epoch. */
    public List<VerifyingKey> authorities() {
        return List.copyOf(authorities);
    }

    /** The epoch of the authority that the newest restore made, or 0. */
    public int eraEpoch() {
        return eraEpoch;
    }

    /** The generation that a majority of {@code from} handed the directory to. */
    public Generation follow(Generation from, MembershipProof membershipProof) {
        membershipProof.requireChained(cluster);
        CheckpointBody body = membershipProof.checkpoint().body();
        Configuration configuration = membershipProof.controlEntry().configuration();
        String what = "the handover to directory generation " + configuration.target();
        ProofException.require(body.generation() == from.number && configuration.target() > from.number,
                what + " does not follow generation " + from.number);
        requireMajority(from.voters, membershipProof.checkpoint().seals(), body.digest(cluster), what);
        return new Generation(configuration.target(), configuration.incoming());
    }

    /** Whether those keys have since been retired is for the caller to judge. */
    public void requireMajority(List<Integer> voters, List<Seal> seals, Hash statement, String what) {
        for (Seal seal : seals) {
            ProofException.require(checker.verifies(seal, statement),
                    what + " has a bad signature from node " + seal.node());
        }
        long signed = seals.stream().map(Seal::node).distinct().filter(voters::contains).count();
        ProofException.require(signed >= Shards.majority(voters.size()),
                what + " is signed by only " + signed + " of its members " + voters);
    }
}
