package dev.hawser.client.trust;

import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.ProofException;
import org.jspecify.annotations.Nullable;

/** Routes that a majority of the directory signed, with keys that may since have been retired. Immutable. */
public interface SignedRoutes<R extends SignedRoutes<R>> {
    /** What a node offers for its routes. */
    interface Proof<R> {
        /**
         * The later of {@code base} and the routes that this proves from it, or with null from the profile alone. Throws
         * {@link ProofException} if it does not hold.
         */
        R from(@Nullable R base);
    }

    /** That of the signed head, which also changes with the tenants. */
    long version();

    ClusterMap map();

    /**
     * What a client knows that takes {@code later} after these routes. Throws {@link ProofException} if the two cannot both
     * be honest.
     */
    R follow(R later);
}
