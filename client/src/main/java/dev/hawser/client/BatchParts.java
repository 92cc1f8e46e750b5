package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StreamAppend;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Cuts a batch into parts that are sent separately, and puts their results back in the caller's order. */
final class BatchParts {
    private BatchParts() {}

    /** Sends the appends that are well formed and follow no malformed one on their stream. The others fail here. */
    static void sendValid(Request.Batch batch, boolean parsed, BiConsumer<Request.Batch, Consumer<Reply>> send,
            Consumer<Reply> onReply) {
        Reply[] results = new Reply[batch.appends().size()];
        List<Integer> valid = new ArrayList<>(results.length);
        Set<String> broken = new HashSet<>();
        for (int i = 0; i < results.length; i++) {
            Request.Append item = batch.item(i);
            Reply refusal = broken.contains(item.stream())
                    ? Reply.Failure.SKIPPED
                    : Checks.refusalInBatch(item, parsed);
            if (refusal == null) {
                valid.add(i);
            } else {
                results[i] = refusal;
                broken.add(item.stream());
            }
        }
        if (broken.isEmpty()) {
            send.accept(batch, onReply);
        } else if (valid.isEmpty()) {
            onReply.accept(new Reply.Batch(List.of(results)));
        } else {
            send(batch, List.of(valid), results, send, onReply);
        }
    }

    /** Sends each shard's appends as a batch of their own. All replies must come on one thread. */
    static void sendByShard(Request.Batch batch, ShardRange shards, BiConsumer<Request.Batch, Consumer<Reply>> send,
            Consumer<Reply> onReply) {
        Map<Integer, List<Integer>> parts = new TreeMap<>();
        for (int i = 0; i < batch.appends().size(); i++) {
            parts.computeIfAbsent(shards.shardOf(batch.appends().get(i).stream()), shard -> new ArrayList<>()).add(i);
        }
        send(batch, parts.values(), new Reply[batch.appends().size()], send, onReply);
    }

    /** The whole batch fails only if every part does so in the same way. */
    private static void send(Request.Batch batch, Collection<List<Integer>> parts, Reply[] results,
            BiConsumer<Request.Batch, Consumer<Reply>> send, Consumer<Reply> onReply) {
        List<Reply> replies = new ArrayList<>();
        for (List<Integer> places : parts) {
            List<StreamAppend> appends = places.stream().map(batch.appends()::get).toList();
            send.accept(new Request.Batch(batch.key(), batch.tenant(), appends, batch.guard()), reply -> {
                for (int i = 0; i < places.size(); i++) {
                    results[places.get(i)] = reply instanceof Reply.Batch part ? part.results().get(i) : reply;
                }
                replies.add(reply);
                if (replies.size() == parts.size()) {
                    onReply.accept(allFailAs(reply, replies) ? reply : new Reply.Batch(List.of(results)));
                }
            });
        }
    }

    private static boolean allFailAs(Reply one, List<Reply> replies) {
        return one instanceof Reply.Failure failure
                && replies.stream()
                        .allMatch(reply -> reply instanceof Reply.Failure other && other.code() == failure.code());
    }
}
