package dev.hawser.protocol.trust;

import dev.hawser.protocol.Shards;

/** A proof that does not hold. The message names the first thing that is wrong with it. */
public final class ProofException extends RuntimeException {
    public ProofException(String message) {
        super(message);
    }

    public static void require(boolean condition, String problem) {
        if (!condition) {
            throw new ProofException(problem);
        }
    }

    public static ProofException at(int shard, long index, String problem) {
        return new ProofException((shard == Shards.DIRECTORY ? "the directory" : "shard " + shard) + ", entry " + index
                + ": " + problem);
    }
}
