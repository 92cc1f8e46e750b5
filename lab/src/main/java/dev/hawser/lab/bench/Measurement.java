package dev.hawser.lab.bench;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that one load machine saw, in a form that adds up over machines. A result file holds one.
 *
 * @param run what the parts of one run have in common
 * @param appends for each second, by when the appends were due; so are {@code reads}
 * @param failures how many appends failed with each code
 * @param elapsedSeconds the run's length, or until the last acknowledgement if that came later
 * @param server null if this part did not watch the nodes
 * @param audit null if there was none
 */
record Measurement(Run run, int part, List<Latencies> appends, List<Latencies> reads, Latencies scans,
        Latencies refusals, Map<String, Long> failures, Map<String, Long> readFailures, long duplicates, long wrong,
        List<String> wrongExamples, double elapsedSeconds, double longestStallMs, double generatorLagMs,
        double generatorCores, @Nullable ServerUse server, Audit.@Nullable Outcome audit) {

    record Run(String load, String via, long seed, int parts, double seconds, double warmupSeconds, double timeoutMs,
            @Nullable Long startAt) {}

    /** What the nodes did during the run. {@code cores} is the CPU time that they used each second. */
    record ServerUse(long elections, double cores) {}
}
