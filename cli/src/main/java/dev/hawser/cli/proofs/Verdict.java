package dev.hawser.cli.proofs;

import dev.hawser.api.Retirements;
import dev.hawser.proof.ExportChecker;
import dev.hawser.proof.ExportHead;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.CheckpointBody;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@code verify} prints with {@code --json}. */
sealed interface Verdict {
    /** The last entry of a shard that a proof covers. */
    record Through(int shard, long term, long index, String hash) {
        static Through of(CheckpointBody body) {
            LogPosition position = body.position();
            return new Through(body.shard(), position.term(), position.index(), position.hash().toString());
        }
    }

    /** The retirements that the trust root knew. Any later one is not taken into account. */
    record Known(long directoryVersion, int authorityFloor, List<Integer> removedNodes, List<Integer> rekeyedNodes) {
        static Known of(TrustRoot root) {
            Retirements known = root.retirements();
            return new Known(known.version(), known.authorityFloor(), known.removedNodes(), known.rekeyedNodes());
        }

        String describe() {
            if (directoryVersion == 0) {
                return "The trust root knew of no retirements, so retired keys were believed; a current trust.root"
                        + " refuses them.";
            }
            List<String> retired = new ArrayList<>();
            if (authorityFloor > 0) {
                retired.add("authorities before " + authorityFloor);
            }
            if (!removedNodes.isEmpty()) {
                retired.add("removed nodes " + removedNodes);
            }
            if (!rekeyedNodes.isEmpty()) {
                retired.add("old keys of nodes " + rekeyedNodes);
            }
            return "The trust root knew the retirements up to directory version " + directoryVersion + ": "
                    + (retired.isEmpty() ? "none" : String.join(", ", retired)) + ".";
        }
    }

    record OfReceipt(boolean valid, String kind, String cluster, String tenant, String stream, long version, String id,
            Through entry, List<Integer> signers, Known retirements) implements Verdict {}

    /**
     * What an export that verifies shows.
     *
     * @param complete whether it is shown to hold all that was acknowledged before the cluster saw the challenge
     * @param asOfMs when that was, by the signers' clocks
     */
    record OfExport(boolean valid, String kind, String cluster, String tenant, long events, long removedEvents,
            List<Through> through,
            boolean complete, @Nullable String challenge, @Nullable Long asOfMs, Known retirements)
            implements
                Verdict {}

    record OfData(boolean valid, String kind, String cluster, int node, int shards, long entries, long events,
            Known retirements)
            implements
                Verdict {}

    record Invalid(boolean valid, String error) implements Verdict {}

    /** A sentence to follow another, if there are any. */
    static String ofRemoved(ExportChecker checker) {
        return checker.removedEvents() == 0
                ? ""
                : " Committed removals account for " + checker.removedEvents() + " more, erased or expired.";
    }

    static List<Through> through(ExportHead head) {
        return head.checkpoints().stream().map(checkpoint -> Through.of(checkpoint.body())).toList();
    }
}
