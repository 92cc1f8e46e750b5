package dev.hawser.storage.catalog;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Estimates how much of each segment is dead. At even steps along the log it notes which replica wrote the next run,
 * so dropping a replica needs no work, and a terabyte of log needs about a megabyte.
 */
public final class GarbageEstimator {
    /** The sample's run was replaced before it committed. */
    public static final int REPLACED = -1;
    /** The sample's space has been given back. */
    private static final int RECLAIMED = 0;

    /** {@code owners} holds an incarnation for each sample, or one of the two marks. */
    record Image(long stepBytes, int[] owners) {
        void write(WireWriter out) {
            out.number(stepBytes).number(owners.length);
            for (int owner : owners) {
                out.number(owner + 1L);
            }
        }

        static Image read(WireReader in) {
            Image image = new Image(in.number(), new int[in.smallNumber()]);
            Arrays.setAll(image.owners, _ -> in.smallNumber() - 1);
            return image;
        }
    }

    private final long stepBytes;
    private int[] owners;
    private int count;

    GarbageEstimator(Image image) {
        stepBytes = image.stepBytes;
        owners = image.owners.clone();
        count = owners.length;
    }

    synchronized Image image() {
        return new Image(stepBytes, Arrays.copyOf(owners, count));
    }

    synchronized int count() {
        return count;
    }

    /** Gives an owner all free samples below an address, and returns the new count. */
    public synchronized int claim(long end, int owner) {
        while (count * stepBytes < end) {
            if (count == owners.length) {
                owners = Arrays.copyOf(owners, 2 * count + 16);
            }
            owners[count++] = owner;
        }
        return count;
    }

    synchronized void replaced(StoredReplica.Pending pending) {
        Arrays.fill(owners, pending.firstSample(), pending.endSample(), REPLACED);
    }

    /** The dead samples in a range of addresses if they are at least half of it, and otherwise none. */
    public synchronized List<Integer> mostlyDead(long from, long to, Set<Integer> liveIncarnations) {
        List<Integer> dead = new ArrayList<>();
        int live = 0;
        for (int sample = (int) Math.ceilDiv(from, stepBytes); sample < count && sample * stepBytes < to; sample++) {
            if (liveIncarnations.contains(owners[sample])) {
                live++;
            } else if (owners[sample] != RECLAIMED) {
                dead.add(sample);
            }
        }
        return dead.size() >= live ? dead : List.of();
    }

    public synchronized void reclaimed(List<Integer> samples) {
        samples.forEach(sample -> owners[sample] = RECLAIMED);
    }
}
