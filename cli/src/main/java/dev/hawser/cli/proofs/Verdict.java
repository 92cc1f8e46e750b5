package dev.hawser.cli.proofs;

import dev.hawser.proof.ExportHead;
import dev.hawser.protocol.log.Position;
import dev.hawser.protocol.quorum.Claim;
import java.util.List;

/** What {@code verify} prints with {@code --json}. */
sealed interface Verdict {
    /** The last entry of a shard that a proof covers. */
    record Through(int shard, long term, long index, String hash) {
        static Through of(Claim claim) {
            Position position = claim.position();
            return new Through(claim.shard(), position.term(), position.index(), position.hash().toString());
        }
    }

    record OfReceipt(boolean valid, String kind, String cluster, String tenant, String stream, long version, String id,
            Through entry, List<Integer> signers) implements Verdict {}

    record OfExport(boolean valid, String kind, String cluster, String tenant, long events, List<Through> through)
            implements
                Verdict {}

    record OfData(boolean valid, String kind, String cluster, int node, int shards, long entries, long events)
            implements
                Verdict {}

    record Invalid(boolean valid, String error) implements Verdict {}

    static List<Through> through(ExportHead head) {
        return head.checkpoints().stream().map(checkpoint -> Through.of(checkpoint.claim())).toList();
    }
}
