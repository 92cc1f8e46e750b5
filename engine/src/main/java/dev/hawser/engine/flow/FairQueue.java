package dev.hawser.engine.flow;

import dev.hawser.api.Reply;
import dev.hawser.engine.loop.Settings;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.Shards;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where admitted appends wait to be proposed. Once an append is proposed, everything after it waits for it in the links and
 * disks that all share, so only a window of bytes is let through, and no tenant or shard may fill that. Beside
 * neighbours, a tenant is also held to its {@link TenantWindow}. Tenants take
 * turns by deficit round robin, and each one's appends keep their order. On the loop, except where it says otherwise.
 */
public final class FairQueue {
    /** Whatever its window, a tenant may have proposed an eighth of what all have, and in a burst this much more. */
    private static final long LEAST_TENANT_BYTES = 64 << 10;
    /**
     * A small node with no time to spare takes 100 to 200 ms to commit, whatever its tenants do. The usual window would then
     * hold an ordinary tenant to 200 appends a second: journal/sixty-boxes.md.
     */
    private static final long LEAST_TENANT_BYTES_ON_SMALL_NODES = 384 << 10;
    private static final int SHARES = 8;
    private static final long STANDING_NANOS = 10_000_000;
    /** A tenant that has had the node to itself for this long delays nobody here, and is held back less. */
    private static final long ALONE_NANOS = 1_000_000_000;
    private static final long LEAST_WINDOW_BYTES = 3 << 20;
    /** With one more append of the largest size, this bounds what a catch-up message must be able to hold. */
    private static final long SHARD_BYTES = 4 << 20;
    /** A shard that has committed nothing for this long may have stalled. */
    private static final long STALLED_NANOS = 50_000_000;
    private static final int QUANTUM_BYTES = 4 << 10;

    /** An append, which is told exactly one of these. */
    public interface Waiter {
        /** If the append is proposed, that must be at once, with a call of {@link FairQueue#proposed}. */
        void proceed(long waitedNanos);

        void refuse(Reply.Failure refusal);
    }

    /** One shard's part of the window. */
    public static class Lane {
        private long proposedBytes;
        /** The tenants whose next append waits for room here. */
        private @Nullable ArrayDeque<Account> blocked;
        private volatile int blockedCount;
        private long movedAt;
        private @Nullable ReplicaSet set;
    }

    /** Each has its own window, since one set's majority may be in this region and another's far away. */
    private static final class ReplicaSet {
        final TenantWindow window;
        int lanes;

        ReplicaSet(TenantWindow window) {
            this.window = window;
        }
    }

    record Served(long appends, long bytes) {}

    private record Queued(Waiter waiter, Lane lane, long bytes, long since) {}

    /** One tenant's part of the window, and its appends that wait. */
    public static final class Account {
        private final Payer tenant;
        private long proposedBytes;
        /** Made for the first append that has to wait. */
        private @Nullable ArrayDeque<Queued> waiting;
        private long waitingBytes;
        private long credit;
        /** Whether it is among {@link #turns}, {@link #paced} or a lane's blocked. If not, only its own window holds it. */
        private boolean inLine;

        private Account(Payer tenant) {
            this.tenant = tenant;
        }
    }

    public final ArchivePace archivePace;
    private final long windowBytes;
    private final long leastTenantBytes;
    private final LongSupplier clock;
    private final BooleanSupplier storeHasRoom;
    private final IntToLongFunction roundTrips;
    private final Executor later;
    private final Runnable advance = this::advance;
    private final long toleranceNanos;
    private final Map<Set<Integer>, ReplicaSet> sets = new HashMap<>();
    /** Of tenants that have something proposed, or have lately had to wait. */
    private final Map<Payer, Account> accounts = new HashMap<>();
    private final ArrayDeque<Account> turns = new ArrayDeque<>();
    /** The tenants whose next append is large, and waits for the archive's pace. */
    private final ArrayDeque<Account> paced = new ArrayDeque<>();
    /** For other threads: since when each tenant's oldest append has waited, and how many tenants wait for a turn. */
    private final Map<Payer, Long> waitingSince = new ConcurrentHashMap<>();
    private volatile int tenantsInLine;
    private boolean advanceIsDue;
    private long proposedBytes;
    private long waitingBytes;
    private long servedBytes;
    private long servedAppends;
    private @Nullable Payer lastTenant;
    private long sharedUntil;
    private long commitNanos;

    /** {@code roundTrips} gives the time to a node and back, and {@code later} runs a task once the caller has returned. */
    public FairQueue(Settings settings, LongSupplier clock, BooleanSupplier storeHasRoom, IntToLongFunction roundTrips,
            Executor later) {
        windowBytes = Math.max(settings.queueBytes() / 3, LEAST_WINDOW_BYTES);
        leastTenantBytes = settings.small() ? LEAST_TENANT_BYTES_ON_SMALL_NODES : LEAST_TENANT_BYTES;
        this.clock = clock;
        this.storeHasRoom = storeHasRoom;
        this.roundTrips = roundTrips;
        this.later = later;
        sharedUntil = clock.getAsLong();
        archivePace = new ArchivePace(clock.getAsLong());
        // Even the quickest proposal may wait for a pause between flushes, which is not queueing.
        toleranceNanos = 2_000_000 + 2_000 * settings.flushWaitMicros();
    }

    /** Says which nodes commit a lane's appends from now on. */
    public void place(Lane lane, List<Integer> voters) {
        retire(lane);
        lane.set = sets.computeIfAbsent(Set.copyOf(voters), _ -> new ReplicaSet(
                new TenantWindow(leastTenantBytes / 2, windowBytes * 2 / 3, toleranceNanos, clock.getAsLong())));
        lane.set.lanes++;
    }

    /** Says that this node no longer leads the lane's shard. */
    public void retire(Lane lane) {
        if (lane.set != null) {
            lane.set.lanes--;
            lane.set = null;
        }
    }

    /** Lets the append proceed now, or else in its turn. */
    public void submit(Payer tenant, Lane lane, long bytes, Waiter waiter) {
        long now = clock.getAsLong();
        if (!tenant.equals(lastTenant)) {
            sharedUntil = lastTenant == null ? sharedUntil : now + ALONE_NANOS;
            lastTenant = tenant;
        }
        Account account = accounts.get(tenant);
        if (turns.isEmpty() && paced.isEmpty() && nodeHasRoom(bytes) && lane.blocked == null && hasRoom(lane)
                && (account == null || (account.waitingBytes == 0 && hasRoom(account, lane)))) {
            waiter.proceed(0);
            return;
        }
        account = accounts.computeIfAbsent(tenant, Account::new);
        if (account.waiting == null) {
            account.waiting = new ArrayDeque<>(2);
        }
        account.waiting.add(new Queued(waiter, lane, bytes, now));
        if (account.waitingBytes == 0) {
            waitingSince.put(tenant, now);
        }
        account.waitingBytes += bytes;
        waitingBytes += bytes;
        offerTurn(account);
        advanceSoon();
    }

    private boolean nodeHasRoom(long bytes) {
        return proposedBytes < windowBytes && storeHasRoom.getAsBoolean()
                && archivePace.allows(bytes, clock.getAsLong());
    }

    /** A shard that has stalled may hold no more than is free, which leaves room for the others. */
    private boolean hasRoom(Lane lane) {
        return lane.proposedBytes < SHARD_BYTES
                && (lane.proposedBytes < Math.max(leastTenantBytes, windowBytes - proposedBytes)
                        || clock.getAsLong() - lane.movedAt < STALLED_NANOS);
    }

    private boolean hasRoom(Account account, Lane lane) {
        long share = isShared()
                ? proposedBytes / SHARES + (hasStandingBacklog(account) ? 0 : leastTenantBytes)
                : windowBytes / 3;
        return lane.set == null || account.proposedBytes < Math.max(lane.set.window.bytes(), share);
    }

    private boolean isShared() {
        return clock.getAsLong() - sharedUntil < 0;
    }

    /** Such a tenant would always use its room for bursts, which would lengthen the queue and so raise its share again. */
    private boolean hasStandingBacklog(Account account) {
        Queued oldest = account.waiting == null ? null : account.waiting.peek();
        return oldest != null && clock.getAsLong() - oldest.since > STANDING_NANOS;
    }

    private void offerTurn(Account account) {
        Queued next = account.waiting == null ? null : account.waiting.peek();
        if (!account.inLine && next != null && hasRoom(account, next.lane)) {
            account.inLine = true;
            turns.add(account);
        }
    }

    private void advanceSoon() {
        if (!advanceIsDue && !turns.isEmpty()) {
            advanceIsDue = true;
            later.execute(advance);
        }
    }

    /** Gives turns while there is room. */
    void advance() {
        advanceIsDue = false;
        while (!paced.isEmpty() && !archivePace.isInDebt(clock.getAsLong())) {
            turns.addFirst(paced.removeLast());
        }
        while (!turns.isEmpty() && nodeHasRoom(0)) {
            takeTurn(turns.remove());
        }
        tenantsInLine = turns.size();
    }

    private void takeTurn(Account account) {
        Queued next = account.waiting == null ? null : account.waiting.peek();
        if (next != null && !hasRoom(next.lane)) {
            if (next.lane.blocked == null) {
                next.lane.blocked = new ArrayDeque<>();
            }
            next.lane.blocked.add(account);
            next.lane.blockedCount = next.lane.blocked.size();
            return;
        }
        if (next != null && !archivePace.allows(next.bytes, clock.getAsLong())) {
            paced.add(account);
            return;
        }
        account.inLine = false;
        account.credit += account.credit > 0 ? 0 : QUANTUM_BYTES;
        if (next != null && account.credit > 0) {
            account.credit -= next.bytes;
            dequeue(account).waiter.proceed(clock.getAsLong() - next.since);
        }
        offerTurn(account);
    }

    private Queued dequeue(Account account) {
        ArrayDeque<Queued> waiting = Objects.requireNonNull(account.waiting);
        Queued first = waiting.remove();
        account.waitingBytes -= first.bytes;
        waitingBytes -= first.bytes;
        if (waiting.isEmpty()) {
            waitingSince.remove(account.tenant);
        } else {
            waitingSince.put(account.tenant, waiting.element().since);
        }
        return first;
    }

    /** The lane must have been {@linkplain #place placed}. The account is for saying what became of the proposal. */
    public Account proposed(Payer tenant, Lane lane, long bytes) {
        Account account = accounts.computeIfAbsent(tenant, Account::new);
        account.proposedBytes += bytes;
        lane.movedAt = lane.proposedBytes == 0 ? clock.getAsLong() : lane.movedAt;
        lane.proposedBytes += bytes;
        proposedBytes += bytes;
        archivePace.proposed(bytes, clock.getAsLong());
        return account;
    }

    /** A proposal has committed after this long. */
    public void committed(Account account, Lane lane, long bytes, long tookNanos) {
        servedBytes += bytes;
        servedAppends++;
        TenantWindow window = Objects.requireNonNull(lane.set).window;
        window.committed(bytes, account.proposedBytes, tookNanos, isShared(), clock.getAsLong());
        commitNanos = window.commitNanos();
        release(account, lane, bytes);
    }

    /** A proposal has been given up. */
    public void abandoned(Account account, Lane lane, long bytes) {
        release(account, lane, bytes);
    }

    private void release(Account account, Lane lane, long bytes) {
        account.proposedBytes -= bytes;
        lane.proposedBytes -= bytes;
        proposedBytes -= bytes;
        if (account.waiting == null && account.proposedBytes == 0) {
            accounts.remove(account.tenant);
        }
        lane.movedAt = clock.getAsLong();
        if (lane.blocked != null) {
            unblock(lane, lane.blocked);
        }
        offerTurn(account);
        advanceSoon();
    }

    /** A few for each commit, since most of a long line would only be blocked again. */
    private void unblock(Lane lane, ArrayDeque<Account> blocked) {
        for (int i = 0; !blocked.isEmpty() && (i < 2 || lane.proposedBytes == 0); i++) {
            turns.add(blocked.remove());
        }
        lane.blockedCount = blocked.size();
        lane.blocked = blocked.isEmpty() ? null : blocked;
    }

    /** From any thread: how long the tenant's oldest append has waited. */
    long waitedNanos(Payer tenant, long now) {
        Long since = waitingSince.get(tenant);
        return since == null ? 0 : now - since;
    }

    /** From any thread: how many turns come before that of a tenant with nothing waiting. */
    int tenantsInLine(Lane lane) {
        return tenantsInLine + lane.blockedCount;
    }

    /** Whether more waits than may be proposed at once. */
    public boolean isDeep() {
        return waitingBytes > windowBytes;
    }

    long waitingBytes() {
        return waitingBytes;
    }

    /** Refuses each append that has waited this long, with the refusal for its tenant and size. */
    public void refuseOlderThan(long nanos, BiFunction<Payer, Long, Reply.Failure> refusal) {
        long now = clock.getAsLong();
        for (Account account : waitingBytes == 0 ? List.<Account>of() : List.copyOf(accounts.values())) {
            ArrayDeque<Queued> waiting = account.waiting;
            while (waiting != null && !waiting.isEmpty() && now - waiting.element().since >= nanos) {
                Queued old = dequeue(account);
                old.waiter.refuse(refusal.apply(account.tenant, old.bytes));
            }
        }
    }

    Map<Payer, Long> waitingBytesByTenant() {
        return accounts.values().stream().collect(Collectors.toMap(each -> each.tenant, each -> each.waitingBytes));
    }

    /** Forgets the tenants and sets that are idle, and notes how far each set's majority is. */
    public void eachSecond() {
        accounts.values().removeIf(each -> each.proposedBytes == 0 && each.waitingBytes == 0 && !each.inLine);
        sets.values().removeIf(set -> set.lanes == 0);
        sets.forEach((voters, set) -> set.window.setRoundTrip(
                Shards.ofMajority(voters.size(), voters.stream().mapToLong(roundTrips::applyAsLong)).orElseThrow()));
    }

    /** How long the last commit would have taken with no queue. */
    long commitNanos() {
        return commitNanos;
    }

    /** What has committed since the last call. */
    Served takeServed() {
        Served served = new Served(servedAppends, servedBytes);
        servedAppends = 0;
        servedBytes = 0;
        return served;
    }
}
