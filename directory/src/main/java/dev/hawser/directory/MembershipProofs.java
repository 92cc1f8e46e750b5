package dev.hawser.directory;

import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.trust.MembershipProof;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The first proof, among the deltas seen, of each handover of the directory. One thread adds; any thread reads. */
public final class MembershipProofs {
    private final Map<Integer, MembershipProof> byTarget = new ConcurrentHashMap<>();

    /** The delta's checkpoint must have been verified. */
    public void addFrom(Delta delta) {
        List<Entry> entries = delta.entries();
        for (int i = 0; i < entries.size(); i++) {
            if (entries.get(i).body() instanceof ControlEntry controlEntry
                    && controlEntry.configuration().target() > delta.checkpoint().body().generation()) {
                byTarget.putIfAbsent(controlEntry.configuration().target(),
                        new MembershipProof(entries.get(i).header(), controlEntry,
                                entries.stream().skip(i + 1L).map(Entry::header).toList(), delta.checkpoint()));
            }
        }
    }

    Consumer<WireWriter> capture() {
        List<MembershipProof> all = List.copyOf(new TreeMap<>(byTarget).values());
        return out -> out.list(all, MembershipProof::write);
    }

    void load(WireReader in) {
        in.list(Integer.MAX_VALUE, MembershipProof::read)
                .forEach(proof -> byTarget.put(proof.controlEntry().configuration().target(), proof));
    }

    /** The latest generation on the way to this one whose handover the deltas did not show, or 0. */
    int gapBefore(int generation) {
        int next = generation;
        for (MembershipProof known; (known = byTarget.get(next)) != null;) {
            next = known.checkpoint().body().generation();
        }
        return next;
    }

    /** The handovers that lead from the genesis to a generation, or null if the deltas did not show them. */
    public @Nullable List<MembershipProof> leadingTo(int generation) {
        List<MembershipProof> chain = new ArrayList<>();
        for (int next = generation; next > 0; next = chain.getFirst().checkpoint().body().generation()) {
            MembershipProof membershipProof = byTarget.get(next);
            if (membershipProof == null) {
                return null;
            }
            chain.addFirst(membershipProof);
        }
        return chain;
    }
}
