package dev.hawser.proof;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.Genesis;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Enrolment;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SealChecker;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.Claim;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The path from a trust root to the members of one tenant's shards. It grows with rotations of the authority and moves
 * of the directory, and with nothing else.
 *
 * @param successions each authority's signature on the next
 * @param seals on the attestation, by a majority of the directory generation that the handovers end at
 */
public record Grounds(Genesis genesis, List<Enrolment> successions, List<Handover> handovers, Attestation attestation,
        List<Seal> seals) {
    public Hash cluster() {
        return genesis.cluster();
    }

    /** Throws {@link ProofException} unless the attestation holds, and the members it names signed each checkpoint. */
    public void verify(TrustRoot root, List<Checkpoint> checkpoints) {
        root.requirePins(genesis);
        List<VerifyingKey> authorities = authorities();
        SealChecker checker = new SealChecker(cluster(),
                epoch -> epoch < authorities.size() ? authorities.get(epoch) : null);
        requireMajority(checker, directoryMembers(checker), seals, attestation.digest(cluster()),
                "the directory's statement about the tenant");
        for (Checkpoint checkpoint : checkpoints) {
            Claim claim = checkpoint.claim();
            String what = "the checkpoint on shard " + claim.shard() + ", entry " + claim.position().index();
            List<Integer> voters = attestation.seats().stream()
                    .filter(seats -> seats.shard() == claim.shard() && seats.generation() == claim.generation())
                    .findFirst().orElseThrow(() -> new ProofException(what + " is by members that nobody attested"))
                    .voters();
            requireMajority(checker, voters, checkpoint.seals(), claim.digest(cluster()), what);
        }
    }

    private List<VerifyingKey> authorities() {
        List<VerifyingKey> keys = new ArrayList<>(List.of(genesis.authority().key()));
        for (Enrolment next : successions) {
            ProofException.require(next.node() == 0 && next.rank() == KeyRank.of(keys.size(), 0)
                    && keys.getLast().signed(next.digest(cluster()), next.signature()),
                    "authority " + keys.size() + " is not signed by the one before it");
            keys.add(next.key());
        }
        return keys;
    }

    private List<Integer> directoryMembers(SealChecker checker) {
        int generation = 0;
        List<Integer> voters = genesis.voters(Shards.DIRECTORY);
        for (Handover handover : handovers) {
            handover.requireChained(cluster());
            Claim claim = handover.checkpoint().claim();
            Roster roster = handover.control().roster();
            String what = "the handover to directory generation " + roster.target();
            ProofException.require(claim.generation() == generation && roster.target() > generation,
                    what + " does not follow generation " + generation);
            requireMajority(checker, voters, handover.checkpoint().seals(), claim.digest(cluster()), what);
            generation = roster.target();
            voters = roster.incoming();
        }
        return voters;
    }

    private static void requireMajority(SealChecker checker, List<Integer> voters, List<Seal> seals, Hash statement,
            String what) {
        for (Seal seal : seals) {
            ProofException.require(checker.verifies(seal, statement),
                    what + " has a bad signature from node " + seal.node());
        }
        long signed = seals.stream().map(Seal::node).distinct().filter(voters::contains).count();
        ProofException.require(signed >= Shards.majority(voters.size()),
                what + " is signed by only " + signed + " of its members " + voters);
    }

    public WireWriter write(WireWriter out) {
        out.bytes(genesis.encode()).list(successions, Enrolment::write).list(handovers, Handover::write);
        return attestation.write(out).list(seals, Seal::write);
    }

    public static Grounds read(WireReader in) {
        Genesis genesis = Genesis.decode(in.bytes());
        int many = 1 << 16;
        return new Grounds(genesis, in.list(many, Enrolment::read), in.list(many, Handover::read),
                Attestation.read(in), in.list(Shards.MAX_MEMBERS, Seal::read));
    }
}
