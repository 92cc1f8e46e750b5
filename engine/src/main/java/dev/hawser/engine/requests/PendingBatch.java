package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.flow.FairQueue;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.pools.Footprint;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A batch on its way through the leader. Each stream's appends form a chain, in which one starts only when the one before
 * it has a place in the log. Neighbouring small appends take one turn in the queue, and those that are accepted in it share
 * an entry. See journal/leader-path.md.
 */
final class PendingBatch {
    /** A read checks a whole entry to serve one append of it. The least weight of an append keeps a pack within 100 sections. */
    private static final int PACK_WEIGHT = 10 << 10;

    /** Appends that take their turn together. One that has to wait for something leaves, with the rest of its chain. */
    private static final class Pack implements FairQueue.Waiter {
        private final Proposer proposer;
        private final List<PendingAppend> appends = new ArrayList<>();
        private long bytes;
        private int weight;

        Pack(Proposer proposer) {
            this.proposer = proposer;
        }

        @Override
        public void proceed(long waitedNanos) {
            proposer.beginPack();
            for (PendingAppend append : appends) {
                if (append.isDueWithPack) {
                    append.proceed(waitedNanos);
                    append.isDueWithPack = false;
                }
            }
            proposer.endPack();
        }

        @Override
        public void refuse(Reply.Failure refusal) {
            appends.stream().filter(append -> append.isDueWithPack).forEach(append -> append.refuse(refusal));
        }
    }

    private final LoopView loop;
    private final Request.Batch batch;
    private final Consumer<Reply> reply;
    private final Admitted admitted;
    private final List<Pack> packs = new ArrayList<>();
    private final Reply[] results;
    private final AtomicInteger unanswered;

    PendingBatch(LoopView loop, Request.Batch batch, Admitted admitted, Consumer<Reply> reply) {
        this.loop = loop;
        this.batch = batch;
        this.reply = reply;
        this.admitted = admitted;
        results = new Reply[batch.appends().size()];
        unanswered = new AtomicInteger(results.length);
    }

    /** Returns why a node refuses the whole batch, or null. */
    static Reply.@Nullable Failure problem(Request.Batch batch, Tenant tenant) {
        Reply.Failure problem = Limits.check(batch);
        return problem != null || tenant.shards().isOneShard(batch.appends())
                ? problem
                : Reply.Failure.of(ErrorCode.MISROUTED, "the batch spans shards; send each shard's leader its part");
    }

    void start(Consumer<PendingAppend> lookAhead) {
        Map<String, PendingAppend> lasts = HashMap.newHashMap(results.length);
        Set<String> broken = new HashSet<>();
        AtomicBoolean given = new AtomicBoolean();
        Supplier<List<Id128>> streamKeys = () -> given.getAndSet(true)
                ? List.of()
                : batch.appends().stream().map(StreamAppend::stream).distinct().filter(lasts::containsKey)
                        .map(stream -> UnsequencedAppend.streamKey(admitted.owner().id(), stream)).toList();
        PendingAppend[] appends = new PendingAppend[results.length];
        for (int i = 0; i < results.length; i++) {
            int place = i;
            Request.Append item = batch.item(place);
            Reply.Failure problem = broken.contains(item.stream()) ? Reply.Failure.SKIPPED : Limits.checkInBatch(item);
            if (problem != null) {
                broken.add(item.stream());
                record(place, problem);
                continue;
            }
            appends[place] = new PendingAppend(loop, item, admitted, Footprint.of(batch.appends().get(place)),
                    result -> {
                        goOnAfter(appends[place], result);
                        record(place, result);
                    });
            appends[place].streamsOfBatch = streamKeys;
            PendingAppend before = lasts.put(item.stream(), appends[place]);
            if (before == null) {
                appends[place].isDueWithPack = true;
            } else {
                before.next = appends[place];
            }
            pack(appends[place]);
        }
        packs.forEach(pack -> pack.appends.forEach(lookAhead));
        // The queue keeps a tenant's order, so no pack has its turn before an earlier one.
        loop.post(() -> packs.forEach(pack -> admitted.appends().enqueue(admitted.payer(), pack.bytes, pack)));
    }

    private void pack(PendingAppend append) {
        if (packs.isEmpty() || packs.getLast().weight + append.unsequenced.weight() > PACK_WEIGHT) {
            packs.add(new Pack(admitted.appends().proposer));
        }
        Pack pack = packs.getLast();
        pack.appends.add(append);
        pack.bytes += append.bytes;
        pack.weight += append.unsequenced.weight();
    }

    /** An append that was proposed has already let the next one go. */
    private void goOnAfter(PendingAppend answered, Reply result) {
        PendingAppend next = answered.takeNext(loop);
        if (next != null && result instanceof Reply.Appended) {
            loop.post(next);
            return;
        }
        while (next != null) {
            PendingAppend skipped = next;
            next = skipped.takeNext(loop);
            skipped.answer(Reply.Failure.SKIPPED);
        }
    }

    private void record(int place, Reply result) {
        results[place] = result;
        if (result instanceof Reply.Failure failure) {
            loop.counters.countRefusal(failure.code());
        }
        if (unanswered.decrementAndGet() == 0) {
            reply.accept(new Reply.Batch(List.of(results)));
        }
    }
}
