package dev.hawser.client;

import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The last few steps from some routes to later ones that have held. A round's witnesses mostly give the same proof, and
 * each is compared with all the others, so without this a change of routes is verified hundreds of times. Thread-safe.
 */
final class RecentSteps {
    private static final int KEPT = 8;

    /** Least lately used first. */
    private SoftReference<Map<List<Object>, ProvenRoutes>> steps = new SoftReference<>(null);

    /** {@code step} must depend on nothing but {@code from} and {@code evidence}. One that throws is not remembered. */
    synchronized ProvenRoutes take(ProvenRoutes from, Object evidence, Supplier<ProvenRoutes> step) {
        Map<List<Object>, ProvenRoutes> known = steps.get();
        if (known == null) {
            known = new LinkedHashMap<>(2 * KEPT, 1, true);
            steps = new SoftReference<>(known);
        }
        ProvenRoutes next = known.computeIfAbsent(List.of(from, evidence), key -> step.get());
        if (known.size() > KEPT) {
            known.remove(known.keySet().iterator().next());
        }
        return next;
    }
}
