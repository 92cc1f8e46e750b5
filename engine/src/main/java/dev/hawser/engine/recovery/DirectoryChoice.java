package dev.hawser.engine.recovery;

import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which node's copy of the directory a recovery brings the others to. The command and the simulator both use it. */
public final class DirectoryChoice {
    private DirectoryChoice() {}

    /** The longest whole copy, in a history that no other replaces. Null if no copy is whole. */
    public static @Nullable Integer best(Map<Integer, DirectoryCopy> copies, List<Integer> preferred)
            throws RecoveryPlan.RefusedException {
        Map<Integer, DirectoryCopy> whole = new TreeMap<>(copies);
        whole.values().removeIf(copy -> !copy.whole());
        if (preferred.stream().anyMatch(whole::containsKey)) {
            whole.keySet().retainAll(preferred);
        }
        List<RecoveryRecord> histories = whole.values().stream().map(DirectoryCopy::history).distinct().toList();
        whole.values().removeIf(copy -> histories.stream().anyMatch(other -> other.replaces(copy.history().id())));
        if (whole.values().stream().map(DirectoryCopy::history).distinct().count() > 1) {
            throw new RecoveryPlan.RefusedException("nodes " + whole.keySet()
                    + " have different histories of the directory; add `--from N` to keep node N's");
        }
        return whole.entrySet().stream().max(Comparator.comparingLong(copy -> copy.getValue().position().index()))
                .map(Map.Entry::getKey).orElse(null);
    }
}
