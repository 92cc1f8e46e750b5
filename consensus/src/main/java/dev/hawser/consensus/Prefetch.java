package dev.hawser.consensus;

import dev.hawser.protocol.gate.Verified;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.message.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads what a batch of work will need into the processor's cache, and changes nothing. With thousands of replicas
 * nearly every object is cold. Followed one by one, each reference costs a trip to memory; read across the whole
 * batch, one depth at a time, the trips overlap.
 */
public final class Prefetch {
    private static final int DEPTHS = 4;
    private static final int BATCH = 64;

    private final @Nullable Replica[] byShard;
    /** The turn in which each shard was last wanted. */
    private final byte[] wantedIn;
    private final int[] wanted = new int[BATCH];
    private int count;
    private byte turn;
    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    public Prefetch(int shardCount) {
        byShard = new Replica[shardCount + 1];
        wantedIn = new byte[shardCount + 1];
    }

    public void track(int shard, @Nullable Replica replica) {
        byShard[shard + 1] = replica;
    }

    /** What was loaded before now may have left the cache. */
    public void newTurn() {
        turn++;
    }

    public void want(int shard) {
        if (wantedIn[shard + 1] != turn) {
            wantedIn[shard + 1] = turn;
            wanted[count++] = shard + 1;
            if (count == BATCH) {
                load();
            }
        }
    }

    /** Wants a frame's replicas, and loads its messages, which another core has written. */
    public void want(List<Verified> frame) {
        long read = 0;
        for (int i = 0; i < frame.size(); i++) {
            Message message = frame.get(i).message();
            if (message instanceof Message.Ack ack) {
                read += ack.synced().hash().a();
                want(ack.shard());
            } else if (message instanceof Message.Append append) {
                Run run = append.runs().getFirst();
                Entry entry = run.first();
                read += entry.hash().a() + entry.header().previous().a() + run.seal().signer().rank()
                        + entry.body().weight();
                want(append.shard());
            }
        }
        note(read);
    }

    /** Takes a value that was read only to bring it into the cache. */
    public void note(long read) {
        sum += read;
    }

    public void load() {
        long read = 0;
        for (int depth = 0; depth < DEPTHS; depth++) {
            for (int i = 0; i < count; i++) {
                Replica replica = byShard[wanted[i]];
                read += replica == null ? 0 : replica.prefetch(depth);
            }
        }
        count = 0;
        note(read);
    }

    static long header(Object object) {
        return object.getClass() == Prefetch.class ? 1 : 0;
    }
}
