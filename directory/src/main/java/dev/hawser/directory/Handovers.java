package dev.hawser.directory;

import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.trust.Handover;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The first proof, among the deltas seen, of each handover of the directory. One thread adds; any thread reads. */
public final class Handovers {
    private final Map<Integer, Handover> byTarget = new ConcurrentHashMap<>();

    /** The delta's checkpoint must have been verified. */
    public void addFrom(Delta delta) {
        List<Entry> entries = delta.entries();
        for (int i = 0; i < entries.size(); i++) {
            if (entries.get(i).body() instanceof Control control
                    && control.roster().target() > delta.checkpoint().claim().generation()) {
                byTarget.putIfAbsent(control.roster().target(), new Handover(entries.get(i).header(), control,
                        entries.stream().skip(i + 1L).map(Entry::header).toList(), delta.checkpoint()));
            }
        }
    }

    /** The handovers that lead from the genesis to a generation, or null if the deltas did not show them. */
    public @Nullable List<Handover> leadingTo(int generation) {
        List<Handover> chain = new ArrayList<>();
        for (int next = generation; next > 0; next = chain.getFirst().checkpoint().claim().generation()) {
            Handover handover = byTarget.get(next);
            if (handover == null) {
                return null;
            }
            chain.addFirst(handover);
        }
        return chain;
    }
}
