package dev.hawser.engine.removals;

import dev.hawser.engine.loop.Platform;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Tells the time as if the wall clock had not lately jumped forward, so that a wrong setting can be undone before it is believed. */
final class ClockJumps {
    private static final long LEAST_MILLIS = 1000;

    /** The wall clock less the steady one, and when it last was so. */
    private record Setting(long offsetMillis, long untilMillis) {}

    private final Platform platform;
    /** Each is ahead of the one before it, and the last is the present one. */
    private final ArrayDeque<Setting> settings = new ArrayDeque<>();

    ClockJumps(Platform platform) {
        this.platform = platform;
    }

    void look() {
        long steady = TimeUnit.NANOSECONDS.toMillis(platform.steadyNanos());
        long offset = platform.wallMillis() - steady;
        while (!settings.isEmpty() && settings.getLast().offsetMillis > offset - LEAST_MILLIS) {
            settings.removeLast();
        }
        settings.add(new Setting(offset, steady));
    }

    /** By the slowest setting of the last so many milliseconds. */
    long wallMillis(long patienceMillis) {
        look();
        long steady = settings.getLast().untilMillis;
        return steady + settings.stream().filter(each -> steady - each.untilMillis <= patienceMillis).findFirst()
                .orElseThrow().offsetMillis;
    }
}
