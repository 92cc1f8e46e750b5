package dev.hawser.storage.catalog;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Estimates how much of each segment is dead. At even steps along the log it notes which replica wrote the next run,
 * so dropping a replica needs no work, and a terabyte of log needs about a megabyte.
 */
public final class GarbageEstimator {
    /** The sample's run was replaced before it committed. */
    public static final int REPLACED = -1;
    /** The sample's space has been given back. */
    private static final int RECLAIMED = 0;

    /** {@code owners} holds an incarnation or one of the two marks for each sample from {@code first} on. */
    record Image(long stepBytes, int first, int[] owners) {
        void write(WireWriter out) {
            out.number(stepBytes).number(first).number(owners.length);
            for (int owner : owners) {
                out.number(owner + 1L);
            }
        }

        static Image read(WireReader in, boolean earlier) {
            Image image = new Image(in.number(), earlier ? 0 : in.smallNumber(), new int[in.smallNumber()]);
            Arrays.setAll(image.owners, _ -> in.smallNumber() - 1);
            return image;
        }
    }

    private final long stepBytes;
    /** All before this sample are reclaimed, and forgotten, so a log that is trimmed needs no more as it ages. */
    private int first;
    private int[] owners;
    private int count;

    GarbageEstimator(Image image) {
        stepBytes = image.stepBytes;
        owners = image.owners.clone();
        first = image.first;
        count = first + owners.length;
    }

    synchronized Image image() {
        return new Image(stepBytes, first, Arrays.copyOf(owners, count - first));
    }

    /** For the recorder, which alone changes it. */
    int count() {
        return count;
    }

    /** Gives an owner all free samples below an address, and returns the new count. */
    public int claim(long end, int owner) {
        return count * stepBytes < end ? claimSamples(end, owner) : count;
    }

    private synchronized int claimSamples(long end, int owner) {
        while (count * stepBytes < end) {
            if (count - first == owners.length) {
                owners = Arrays.copyOf(owners, 2 * owners.length + 16);
            }
            owners[count++ - first] = owner;
        }
        return count;
    }

    synchronized void replaced(StoredReplica.Pending pending) {
        Arrays.fill(owners, Math.max(0, pending.firstSample() - first), Math.max(0, pending.endSample() - first),
                REPLACED);
    }

    /**
     * The samples in a range of addresses, but for those whose space has been given back.
     *
     * @param trimmed whether any of the dead ones was trimmed
     */
    public record Census(List<Integer> dead, int live, boolean trimmed) {}

    /** {@code firstAddresses} says where each live incarnation's log begins. */
    public synchronized Census census(long from, long to, Map<Integer, Long> firstAddresses) {
        List<Integer> dead = new ArrayList<>();
        int live = 0;
        boolean trimmed = false;
        for (int sample = firstFrom(from); sample < count && sample * stepBytes < to; sample++) {
            Long firstAddress = firstAddresses.get(owners[sample - first]);
            if (firstAddress != null && sample * stepBytes >= firstAddress) {
                live++;
            } else if (owners[sample - first] != RECLAIMED) {
                dead.add(sample);
                trimmed |= firstAddress != null;
            }
        }
        return new Census(dead, live, trimmed);
    }

    private int firstFrom(long address) {
        return Math.max(first, (int) Math.ceilDiv(address, stepBytes));
    }

    public synchronized void reclaimed(List<Integer> samples) {
        samples.stream().filter(sample -> sample >= first).forEach(sample -> owners[sample - first] = RECLAIMED);
    }

    public boolean isReclaimed(long from, long to) {
        return census(from, to, Map.of()).dead().isEmpty();
    }

    /** So little is left below an address that it needs no watching. */
    public synchronized void forgetBelow(long address) {
        int next = Math.min(count, firstFrom(address));
        owners = Arrays.copyOfRange(owners, next - first, count - first);
        first = next;
    }

    /** The address of that sample. */
    public long lastSampleBelow(long address) {
        return (address - 1) / stepBytes * stepBytes;
    }

    /**
     * Has a segment written again once this replica is trimmed past its last sample, though none fell on its entries. The
     * replica must have kept an entry at or below that sample, or the sample would be dead at once, time after time.
     */
    public synchronized void watch(long end, int incarnation) {
        int sample = (int) (lastSampleBelow(end) / stepBytes);
        if (sample >= first && sample < count && owners[sample - first] == RECLAIMED) {
            owners[sample - first] = incarnation;
        }
    }
}
