package dev.hawser.admin;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** What each of many nodes answered, or why it did not. */
public record Answers<T>(Map<Integer, T> given, Map<Integer, String> failed) {
    /** Asks all the nodes at once. The future never fails. */
    public static <T> CompletableFuture<Answers<T>> of(Collection<Integer> nodes,
            IntFunction<CompletableFuture<T>> ask) {
        return until(nodes, ask, _ -> false, Duration.ZERO);
    }

    /** The same, but once the answers are {@code enough} it gives the remaining nodes only {@code grace}. */
    public static <T> CompletableFuture<Answers<T>> until(Collection<Integer> nodes,
            IntFunction<CompletableFuture<T>> ask, Predicate<Map<Integer, T>> enough, Duration grace) {
        Map<Integer, T> given = new ConcurrentHashMap<>();
        Map<Integer, String> failed = new ConcurrentHashMap<>();
        CompletableFuture<Boolean> over = new CompletableFuture<>();
        CompletableFuture<?>[] asked = nodes.stream().map(node -> ask.apply(node).thenAccept(answer -> {
            given.put(node, answer);
            if (enough.test(given)) {
                var _ = over.completeOnTimeout(true, grace.toNanos(), TimeUnit.NANOSECONDS);
            }
        }).exceptionally(problem -> {
            failed.put(node, reason(problem));
            return null;
        })).toArray(CompletableFuture<?>[]::new);
        return over.applyToEitherAsync(CompletableFuture.allOf(asked).thenApply(_ -> true),
                _ -> new Answers<>(new TreeMap<>(given), new TreeMap<>(failed)));
    }

    /** A value that occurs twice, if there is one. */
    public static <T> Optional<T> repeated(Collection<T> values) {
        Set<T> seen = new HashSet<>();
        return values.stream().filter(value -> !seen.add(value)).findFirst();
    }

    private static String reason(Throwable problem) {
        Throwable cause = problem instanceof CompletionException ? problem.getCause() : problem;
        return String.valueOf(Objects.requireNonNullElse(cause, problem).getMessage());
    }
}
