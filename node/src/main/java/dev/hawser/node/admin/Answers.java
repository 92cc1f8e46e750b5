package dev.hawser.node.admin;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** What each of many nodes answered, or why it did not. */
public record Answers<T>(Map<Integer, T> given, Map<Integer, String> failed) {
    /** Asks all the nodes at once. The future never fails. */
    public static <T> CompletableFuture<Answers<T>> of(Collection<Integer> nodes,
            IntFunction<CompletableFuture<T>> ask) {
        Map<Integer, T> given = new ConcurrentHashMap<>();
        Map<Integer, String> failed = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(nodes.stream().map(node -> ask.apply(node)
                .thenAccept(answer -> given.put(node, answer)).exceptionally(problem -> {
                    failed.put(node, reason(problem));
                    return null;
                })).toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new Answers<>(new TreeMap<>(given), new TreeMap<>(failed)));
    }

    private static String reason(Throwable problem) {
        Throwable cause = problem instanceof CompletionException ? problem.getCause() : problem;
        return String.valueOf(Objects.requireNonNullElse(cause, problem).getMessage());
    }
}
