package dev.hawser.proof;

import dev.hawser.directory.Directory;
import dev.hawser.directory.UnknownLevelException;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.TrustChain;
import java.util.List;
import java.util.Objects;

/**
 * Replays a folder's copy of the directory. The copy judges each delta by its own retirements, which a forger leaves
 * out, so it must also end under a checkpoint that the trust root believes.
 */
final class DirectoryAudit {
    private static final String NOT_FETCHED = "missing. A new or emptied node fetches it from its peers: run the node"
            + " until `hawser status` calls it up, and check again";

    private final Directory directory;
    private final Signers signers;
    /** The last index under a checkpoint that the trust root believes. */
    private long confirmed;

    DirectoryAudit(Directory directory, Signers signers) {
        this.directory = directory;
        this.signers = signers;
    }

    void accept(Delta delta) {
        boolean followsConfirmed = confirmed == directory.version();
        Directory.Applied applied;
        try {
            applied = directory.apply(delta);
        } catch (UnknownLevelException newer) {
            throw new ProofException(String.valueOf(newer.getMessage()));
        }
        Rejection rejection = applied.rejection();
        if (rejection != null || delta.entries().getLast().index() > directory.version()) {
            throw ProofException.at(Shards.DIRECTORY, directory.version() + 1,
                    rejection == null ? NOT_FETCHED : "refused as " + rejection.code());
        }
        if (applied.advanced()) {
            Checkpoint checkpoint = delta.checkpoint();
            int generation = checkpoint.body().generation();
            List<Integer> voters = Objects.requireNonNull(directory.voters(Shards.DIRECTORY, generation));
            if ((signers.rootNames(generation, voters) || followsConfirmed)
                    && signers.areMajority(voters, checkpoint.seals())) {
                confirmed = directory.version();
            }
        }
    }

    void finish() {
        signers.requireAuthorities(directory.topology().authorities().stream().map(AuthorityKey::key).toList());
        directory.topology().drillAuthorities().forEach(drill -> ProofException
                .require(signers.known().authorityKeys().containsKey(drill.epoch()),
                        TrustChain.unendorsed(drill.epoch())));
        if (confirmed != directory.version()) {
            throw ProofException.at(Shards.DIRECTORY, confirmed + 1, FolderAudit.UNCONFIRMED);
        }
    }
}
