package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.pools.Footprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A batch on its way through the leader. Each stream's appends form a chain, in which one starts only when the one before
 * it has a place in the log. See journal/batch-call.md.
 */
final class PendingBatch {
    private final LoopView loop;
    private final Request.Batch batch;
    private final Consumer<Reply> reply;
    private final Consumer<PendingAppend> start;
    private final Reply[] results;
    private final AtomicInteger unanswered;

    PendingBatch(LoopView loop, Request.Batch batch, Consumer<Reply> reply, Consumer<PendingAppend> start) {
        this.loop = loop;
        this.batch = batch;
        this.reply = reply;
        this.start = start;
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

    void start(Tenant tenant, Permit permit) {
        List<PendingAppend> firsts = new ArrayList<>();
        Map<String, PendingAppend> lasts = new HashMap<>();
        Set<String> broken = new HashSet<>();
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
            appends[place] = new PendingAppend(loop, item, tenant, Footprint.of(batch.appends().get(place)), permit,
                    result -> {
                        goOnAfter(appends[place], result);
                        record(place, result);
                    });
            PendingAppend before = lasts.put(item.stream(), appends[place]);
            if (before == null) {
                firsts.add(appends[place]);
            } else {
                before.next = appends[place];
            }
        }
        firsts.forEach(start);
    }

    /** An append that was proposed has already let the next one go. */
    private void goOnAfter(PendingAppend answered, Reply result) {
        PendingAppend next = answered.takeNext(loop);
        if (next != null && result instanceof Reply.Appended) {
            start.accept(next);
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
