package dev.hawser.admin;

import dev.hawser.wire.WireReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How some nodes' clocks compare with this machine's.
 *
 * @param aheadMillis by node, the least difference that its answer shows, so a slow answer accuses no clock
 */
public record Clocks(Map<Integer, Long> aheadMillis) {
    public static final String CALL = "clock";
    /** Half of the time by which certificates are backdated. The rest is for the clocks of HTTPS callers. */
    private static final long MOST_FOR_ISSUING_MILLIS = Duration.ofDays(1).toMillis();
    private static final long NOTABLE_MILLIS = Duration.ofMinutes(1).toMillis();

    /** Leaves out a node that does not answer, as none of an earlier release does. */
    public static CompletableFuture<Clocks> ask(AdminClient calls, Collection<Integer> nodes) {
        return calls.callEach(nodes, CALL, comparedFromNow()).thenApply(answers -> new Clocks(answers.given()));
    }

    /** Asks the directory's members, and waits for no more once a majority has no objection to issuing. */
    public static CompletableFuture<Clocks> askDirectory(AdminClient calls) {
        DirectoryQuorum quorum = calls.quorum();
        return Answers.<Long>until(quorum.members(),
                node -> ask(calls, List.of(node))
                        .thenApply(one -> Objects.requireNonNull(one.aheadMillis.get(node), "no answer")),
                given -> quorum.isAmong(given.keySet().stream()
                        .filter(node -> Math.abs(new Clocks(given).ahead(node)) <= MOST_FOR_ISSUING_MILLIS).toList()),
                Duration.ZERO).thenApply(answers -> new Clocks(answers.given()));
    }

    static Function<byte[], Long> comparedFromNow() {
        long asked = System.currentTimeMillis();
        return bytes -> {
            long theirs = WireReader.leading(bytes, WireReader::number);
            return theirs - Math.clamp(theirs, asked, Math.max(asked, System.currentTimeMillis()));
        };
    }

    /** Why this machine should date no certificate, or null if it may. */
    public @Nullable String objectionToIssuing() {
        return Math.abs(median()) <= MOST_FOR_ISSUING_MILLIS
                ? null
                : "this machine's clock is " + inWords(-median()) + " the cluster's, so HTTPS callers could refuse a"
                        + " certificate that it dates. Set the wrong clock, and run this again";
    }

    public List<Finding> findings() {
        long median = median();
        List<Finding> findings = new ArrayList<>();
        List<Integer> odd = aheadMillis.keySet().stream()
                .filter(node -> Math.abs(ahead(node) - median) > NOTABLE_MILLIS).sorted().toList();
        odd.stream().map(node -> ahead(node) - median).max(Comparator.comparingLong(Math::abs))
                .ifPresent(most -> findings.add(new Finding(Finding.Level.NOTE,
                        "The clock on " + Names.nodes(odd) + " is " + (odd.size() > 1 ? "up to " : "") + inWords(most)
                                + " the other nodes'.",
                        "Set it. It dates the events that the node leads, and decides when credentials expire.")));
        if (Math.abs(median) > NOTABLE_MILLIS) {
            findings.add(new Finding(Finding.Level.NOTE,
                    "This machine's clock is " + inWords(-median) + " the cluster's.", "Set the wrong clock."));
        }
        return findings;
    }

    private long ahead(int node) {
        return aheadMillis.getOrDefault(node, 0L);
    }

    /** Of two in the middle it takes the nearer, so only a majority of the answers can call this machine's clock wrong. */
    private long median() {
        return sharedBy(aheadMillis.size() / 2 + 1);
    }

    /** The difference that so many of the clocks, and most of them, show at the least. */
    long sharedBy(int clocks) {
        List<Long> sorted = aheadMillis.values().stream().sorted().toList();
        int most = Math.max(clocks, sorted.size() / 2 + 1);
        return sorted.size() < most ? 0 : Math.clamp(0L, sorted.get(sorted.size() - most), sorted.get(most - 1));
    }

    /** Whether so many of the clocks agree on a difference. */
    boolean agreeOn(long ahead, int clocks) {
        return aheadMillis.values().stream().filter(each -> Math.abs(each - ahead) <= NOTABLE_MILLIS).count() >= clocks;
    }

    private static String inWords(long aheadMillis) {
        long minutes = Math.round(Math.abs((double) aheadMillis) / 60_000);
        return (minutes < 120 ? minutes + " min" : Math.round(minutes / 60.0) + " h")
                + (aheadMillis > 0 ? " ahead of" : " behind");
    }
}
