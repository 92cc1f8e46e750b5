package dev.hawser.node.archive;

import dev.hawser.protocol.ids.Id128;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * The flushes that operators wait for. A command asks again and again under one id, and each time means what was
 * committed when it first asked: under load, a flush that began anew at each call might never end. Thread-safe.
 */
final class Flushes {
    private static final int MOST_COMMANDS = 16;
    private static final long WAIT_MILLIS = 1000;

    private final LinkedHashMap<Id128, Map<Integer, CompletableFuture<?>>> byCommand = new LinkedHashMap<>();

    /** Waits a little, and returns the shards that are done. */
    List<Integer> await(Id128 command, List<Integer> shards, IntFunction<CompletableFuture<?>> flush) {
        Map<Integer, CompletableFuture<?>> begun = begin(command, shards, flush);
        CompletableFuture.allOf(begun.values().toArray(CompletableFuture<?>[]::new)).handle((_, _) -> true)
                .completeOnTimeout(true, WAIT_MILLIS, TimeUnit.MILLISECONDS).join();
        return begun.entrySet().stream().filter(each -> each.getValue().state() == Future.State.SUCCESS)
                .map(Map.Entry::getKey).toList();
    }

    private synchronized Map<Integer, CompletableFuture<?>> begin(Id128 command, List<Integer> shards,
            IntFunction<CompletableFuture<?>> flush) {
        Map<Integer, CompletableFuture<?>> before = byCommand.getOrDefault(command, Map.of());
        Map<Integer, CompletableFuture<?>> begun = new HashMap<>();
        for (int shard : shards) {
            CompletableFuture<?> earlier = before.get(shard);
            begun.put(shard, earlier == null || earlier.isCompletedExceptionally() ? flush.apply(shard) : earlier);
        }
        byCommand.putLast(command, begun);
        if (byCommand.size() > MOST_COMMANDS) {
            byCommand.pollFirstEntry();
        }
        return begun;
    }
}
