package dev.hawser.lab.bench;

import dev.hawser.cli.support.CliException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that one load machine saw, in a form that adds up over machines. A result file holds one.
 *
 * @param run what the parts of one run have in common
 * @param appends for each second, by when the appends were due; so are {@code usage}, {@code reads},
 *        {@code deliveries} and {@code generatorLagMs}
 * @param failures how many appends failed with each code
 * @param elapsedSeconds the run's length, or until the last acknowledgement if that came later
 * @param server null if this part did not watch the nodes
 * @param audit null if there was none
 */
record Measurement(Run run, int part, List<Latencies> appends, List<Latencies> usage, List<Latencies> reads,
        List<Latencies> deliveries, Latencies scans,
        Latencies refusals, Map<String, Long> failures, Map<String, Long> readFailures, long duplicates, long wrong,
        List<String> wrongExamples, double elapsedSeconds, double longestStallMs, List<Stalls.Stall> stalls,
        List<Double> generatorLagMs,
        double generatorCores, @Nullable ServerUse server, Audit.@Nullable Outcome audit) {

    record Run(String load, String via, long seed, int parts, double seconds, double warmupSeconds, double timeoutMs,
            @Nullable Long startAt) {
        /** A new seed, or for parts that start together the same one. */
        static long seed(@Nullable Long startAt) {
            return startAt != null ? startAt : new SecureRandom().nextInt(Integer.MAX_VALUE);
        }

        /** How long until the warm-up is to start. A part may join while the load still rises, and fails if it is later. */
        Duration untilStart() {
            Duration wait = startAt == null
                    ? Duration.ZERO
                    : Duration.between(Instant.now(), Instant.ofEpochSecond(startAt));
            if (wait.toMillis() < -warmupSeconds * 1000 / 2) {
                throw CliException.failed("this part was ready " + wait.negated().toMillis()
                        + " ms after --start-at; give a later time");
            }
            return wait;
        }
    }

    /**
     * What the nodes did during the run.
     *
     * @param elections terms that were not hand-overs; like those, null for a {@link Peer}
     * @param cores the CPU time that they used each second
     */
    record ServerUse(@Nullable Long elections, @Nullable Long handOvers, double cores) {}
}
