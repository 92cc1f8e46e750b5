package dev.hawser.kafka;

import java.time.Duration;

final class Await {
    private static final Duration LIMIT = Duration.ofMinutes(3);

    interface Check {
        void run() throws Exception;
    }

    private Await() {}

    /** Repeats the check until its assertions hold. Any other failure ends the wait. */
    static void eventually(Check check) throws Exception {
        for (long began = System.nanoTime();; Thread.sleep(50)) {
            try {
                check.run();
                return;
            } catch (AssertionError notYet) {
                if (System.nanoTime() - began > LIMIT.toNanos()) {
                    throw notYet;
                }
            }
        }
    }
}
