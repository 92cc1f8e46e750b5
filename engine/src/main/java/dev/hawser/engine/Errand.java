package dev.hawser.engine;

import dev.hawser.consensus.Prefetch;

/** A frequent task for the loop, which says beforehand what it will touch. */
interface Errand extends Runnable {
    void announce(Prefetch prefetch);
}
