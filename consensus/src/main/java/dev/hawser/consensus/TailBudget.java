package dev.hawser.consensus;

import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.SealedBatch;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * Bounds the heap that a node spends on entries that it has taken and cannot yet commit. No cap on one shard's tail
 * would do: a member that is far behind, and needed for the majority, must take its whole backlog before anything can
 * prove any of it. So each sender has a ration for all its shards, and one that abuses it holds up only those.
 */
public final class TailBudget {
    /** About what the replica and the store keep of an entry that is alone in its sealed batch. */
    private static final int ENTRY_BYTES = 250;
    /** The same for a whole run. What the store keeps beyond that has a bound of its own, past which it spills. */
    static final int RUN_BYTES = 350;
    private static final int EVENT_BYTES = 16;
    /** Nearly every append is this small and lands on a tail this short. It is not counted, and never refused. */
    private static final int FREE_ENTRIES = 8;
    private static final int FREE_BYTES = 2048;
    /** All senders together get this many rations. */
    private static final int RATIONS = 3;

    private static final class Account {
        long used;
        /** The shards that have found no room, by number. */
        final Map<Integer, Waiter> waiters = new TreeMap<>();
    }

    private record Waiter(Replica replica, long committed, long since) {
        boolean isStuckBehind(int sender) {
            return replica.log.committedIndex() == committed && replica.leader() == sender && replica.isLed()
                    && !replica.isClosed();
        }
    }

    private record Charge(Account account, long lastIndex, long bytes) {}

    private final long ration;
    private final IntConsumer onExhausted;
    private final Map<Integer, Account> accounts = new HashMap<>();
    /** By shard, in log order. */
    private final Map<Integer, ArrayDeque<Charge>> charges = new HashMap<>();
    private long used;

    /** {@code onExhausted} hears of a sender whose entries are refused because it has used its whole ration. */
    public TailBudget(long ration, IntConsumer onExhausted) {
        this.ration = ration;
        this.onExhausted = onExhausted;
    }

    static boolean isFree(RaftLog log, List<SealedBatch> batches) {
        return batches.size() == 1
                && isFree(batches.getFirst().last().index() - log.committedIndex(), bytes(batches.getFirst()));
    }

    static boolean isFree(long tailEntries, long bytes) {
        return tailEntries <= FREE_ENTRIES && bytes <= FREE_BYTES;
    }

    static long bytesOfBatch(int events) {
        return ENTRY_BYTES + (long) EVENT_BYTES * events;
    }

    static long bytes(SealedBatch batch) {
        long bytes = 0;
        for (Entry entry : batch.entries()) {
            bytes += entry.body() instanceof EventsBody events
                    ? bytesOfBatch(events.eventCount())
                    : entry.body().weight();
        }
        return bytes;
    }

    /**
     * Whether the replica may take one more message of entries from this sender. Past half of the ration, backlogs go
     * on one shard at a time, so that many which each need room to finish do not all stop halfway. Shards that are
     * level with their leader go on for longer.
     */
    boolean hasRoom(Replica replica, int sender) {
        Account account = account(sender);
        long pressure = Math.max(account.used, used / RATIONS);
        if (pressure < (charges.containsKey(replica.shard) ? ration / 2 : ration / 4 * 3)) {
            return true;
        }
        if (account.used >= ration) {
            onExhausted.accept(sender);
        }
        return isNext(replica, sender, account.waiters) && (pressure < ration || mayOverdraw(replica, account));
    }

    /**
     * Shards that had their turns before a lower one was elected may have used up the ration, and other members may have chosen
     * other ones. Once the turns have settled, the lowest gets the room to finish, or none of them ever would.
     */
    private boolean mayOverdraw(Replica replica, Account account) {
        long waited = replica.host.now() - Objects.requireNonNull(account.waiters.get(replica.shard)).since;
        return account.waiters.size() > 1 && waited >= replica.host.timing().patience()
                && account.used < 2 * ration && used < RATIONS * ration;
    }

    /**
     * A commit may need several members to finish the same backlog, so all must choose alike: the lowest shard, once
     * it has waited long enough for the others to be known.
     */
    private static boolean isNext(Replica replica, int sender, Map<Integer, Waiter> waiters) {
        Host host = replica.host;
        waiters.merge(replica.shard, new Waiter(replica, replica.log.committedIndex(), host.now()),
                (known, fresh) -> known.isStuckBehind(sender) ? known : fresh);
        for (Iterator<Waiter> each = waiters.values().iterator(); each.hasNext();) {
            Waiter waiter = each.next();
            if (!waiter.isStuckBehind(sender)) {
                each.remove();
            } else if (host.now() - waiter.since >= host.timing().retry()) {
                return waiter.replica.equals(replica);
            }
        }
        return false;
    }

    void charge(int shard, int sender, long lastIndex, long bytes) {
        Account account = account(sender);
        Charge charge = new Charge(account, lastIndex, bytes);
        charges.computeIfAbsent(shard, _ -> new ArrayDeque<>()).add(charge);
        account.used += charge.bytes;
        used += charge.bytes;
    }

    /** Refunds all but the entries after {@code committed} through {@code last}, and returns whether any are owed. */
    boolean keepOnly(int shard, long committed, long last) {
        ArrayDeque<Charge> owed = charges.getOrDefault(shard, new ArrayDeque<>(0));
        while (!owed.isEmpty() && (owed.getFirst().lastIndex <= committed || owed.getLast().lastIndex > last)) {
            Charge charge = owed.getLast().lastIndex > last ? owed.removeLast() : owed.removeFirst();
            charge.account.used -= charge.bytes;
            used -= charge.bytes;
        }
        if (owed.isEmpty()) {
            charges.remove(shard);
        }
        return !owed.isEmpty();
    }

    private Account account(int sender) {
        return accounts.computeIfAbsent(sender, _ -> new Account());
    }
}
