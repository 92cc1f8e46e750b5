package dev.hawser.proof;

import dev.hawser.api.Retirements;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.TrustChain;
import java.util.List;

/**
 * Judges signers by the retirements that a trust root knows. A seal does not say when it was made, so a retired key's
 * counts for nothing, whatever it is on.
 */
record Signers(Retirements known) {
    private static final String REISSUE = ". If it is honest, the cluster will issue it again";

    boolean isRetired(Seal seal) {
        return seal.signer().rank() < known.keyFloor(seal.node());
    }

    /** Whether keys in force are a majority. The signatures are for the caller to check. */
    boolean areMajority(List<Integer> voters, List<Seal> seals) {
        return count(voters, seals) >= Shards.majority(voters.size());
    }

    private long count(List<Integer> voters, List<Seal> seals) {
        return seals.stream().filter(seal -> !isRetired(seal)).map(Seal::node).distinct().filter(voters::contains)
                .count();
    }

    /**
     * A past generation of the directory keeps its keys, so it needs as many signers as the one that holds it.
     * Otherwise the node that a cluster grew from could prove anything by itself, for ever. One that is only ordered sets
     * no bar, since the holders go on signing until it takes over, which may be never.
     */
    void requireDirectory(TrustChain.Generation generation, List<Seal> seals, String what) {
        requireMajority(generation.voters(), seals, what);
        List<Integer> holders = known.directoryMembers().getOrDefault(known.directoryGeneration(), List.of());
        ProofException.require(generation.number() >= known.directoryGeneration()
                || count(generation.voters(), seals) >= Shards.majority(holders.size()),
                what + " is by fewer nodes than the directory has needed since it grew" + REISSUE);
    }

    /**
     * So does a past generation of a shard, about which the directory's old statement still verifies. One that was ordered
     * after the root was made is not past.
     */
    void requireShard(List<Integer> voters, long orderedAt, List<Seal> seals, String what) {
        requireMajority(voters, seals, what);
        ProofException.require(orderedAt > known.version() || count(voters, seals) >= known.shardSigners(),
                what + " is by fewer nodes than shards have needed since they grew" + REISSUE);
    }

    void requireMajority(List<Integer> voters, List<Seal> seals, String what) {
        if (!areMajority(voters, seals)) {
            throw new ProofException(what + " rests on retired keys of nodes "
                    + seals.stream().filter(this::isRetired).map(Seal::node).distinct().sorted().toList()
                    + REISSUE);
        }
    }

    /** A retired authority can still sign a successor of its own, so the root names those in force. */
    void requireAuthorities(List<VerifyingKey> byEpoch) {
        known.authorityKeys().forEach((epoch, key) -> ProofException.require(
                epoch >= byEpoch.size() || byEpoch.get(epoch).bits().equals(Hash.parse(key)),
                "its authority " + epoch + " is not the one that the trust root names"));
    }

    /**
     * Whether the root itself gives this generation of the directory, so that it does not matter who handed over to it.
     * Throws {@link ProofException} if the root gives other members.
     */
    boolean rootNames(int generation, List<Integer> voters) {
        List<Integer> named = known.directoryMembers().get(generation);
        ProofException.require(named == null || named.equals(voters), "it gives the directory's generation "
                + generation + " the members " + voters + ", and the trust root says " + named);
        return named != null;
    }
}
