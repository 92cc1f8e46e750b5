package dev.hawser.node.runtime;

import dev.hawser.admin.PositionLag;
import dev.hawser.engine.Engine;
import dev.hawser.engine.requests.DistantLags;
import dev.hawser.engine.requests.PositionLags;
import dev.hawser.protocol.Urgency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Keeps the last survey of the positions on this node's replicas, and begins the next when it is due. */
public final class LagWatch implements AutoCloseable {
    public static final int TICK_SECONDS = 5;
    /** A survey is followed by a rest this many times as long as it worked, so that many tenants make it rarer and not dearer. */
    private static final int REST = 100;
    private static final long LONGEST_REST_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Engine engine;
    private final PositionLags positions;
    private final BiFunction<Integer, byte[], CompletableFuture<byte[]>> call;
    private volatile List<PositionLag> worst = List.of();
    /** An event has waited at least since it was first seen here, whatever time a fast clock gave it. */
    private volatile Map<PositionLags.Behind, Long> firstSeen = Map.of();
    private volatile long dueAt = System.nanoTime();
    private volatile boolean closed;
    private @Nullable Thread surveyor;

    /** {@code call} takes a question to another node's {@link DistantLags#CALL}. */
    public LagWatch(Engine engine, BiFunction<Integer, byte[], CompletableFuture<byte[]>> call) {
        this.call = call;
        this.engine = engine;
        positions = engine.positionLags();
    }

    public synchronized void tick() {
        if (!closed && (surveyor == null || !surveyor.isAlive()) && System.nanoTime() - dueAt >= 0) {
            surveyor = Thread.ofPlatform().name("hawser-lag").daemon().start(() -> survey(System.currentTimeMillis()));
        }
    }

    /** As it was at the last survey, the worst first. Without names there is at most one of each kind. */
    public List<PositionLag> worst(boolean withNames) {
        return withNames
                ? worst
                : PositionLag.worst(worst.stream().map(lag -> new PositionLag("", lag.seconds(), lag.isSure())));
    }

    /** Surveys now, on this thread, under the budget. */
    public void survey(long nowMillis) {
        long began = System.nanoTime();
        try (Slices slices = new Slices(engine, Urgency.UPKEEP, () -> !closed)) {
            Map<PositionLags.Behind, Long> seen = new HashMap<>();
            positions.survey(slices::mayGoOn, call)
                    .forEach(behind -> seen.put(behind, firstSeen.getOrDefault(behind, began)));
            firstSeen = seen;
            worst = PositionLag.worst(seen.entrySet().stream().map(each -> new PositionLag(each.getKey().tenant(),
                    Math.max((nowMillis - each.getKey().unreadMillis()) / 1000,
                            TimeUnit.NANOSECONDS.toSeconds(began - each.getValue())),
                    each.getKey().isSure())));
            dueAt = System.nanoTime() + Math.min(LONGEST_REST_NANOS, REST * slices.workedNanos());
        }
    }

    /** A survey that is under way ends at its next tenant. It is not interrupted, since that would close the store's files. */
    @Override
    public void close() {
        closed = true;
    }
}
