package dev.hawser.engine.replicas;

/**
 * What a replica's quorum reads have shown. Nothing else can tell a replica that has fallen behind from one whose shard is
 * quiet: its leader may be well, and its own disk or link the cause. On the loop.
 */
public final class Currency {
    private boolean everProven;
    private long provenAt;
    private boolean inDoubt;

    /** Whether the replica has committed all that was committed anywhere at that time. */
    public boolean isProvenAt(long time) {
        // A read that began in the same instant may have begun first.
        return everProven && provenAt - time > 0;
    }

    /** Whether a quorum read has run out of time since the last that succeeded. */
    public boolean isInDoubt() {
        return inDoubt;
    }

    void proved(long askedAt) {
        everProven = true;
        provenAt = askedAt;
        inDoubt = false;
    }

    void failed(long askedAt) {
        inDoubt |= !isProvenAt(askedAt);
    }
}
