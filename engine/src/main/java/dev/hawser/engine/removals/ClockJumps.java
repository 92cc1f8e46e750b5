package dev.hawser.engine.removals;

import dev.hawser.engine.loop.Platform;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Remembers how the wall clock has lately jumped, so that a wrong setting can be undone before it is believed. */
final class ClockJumps {
    static final long LONGEST_FALL_MILLIS = TimeUnit.HOURS.toMillis(1);
    private static final long LEAST_MILLIS = 1000;

    /** The wall clock less the steady one, and when it last was so. */
    private record Setting(long offsetMillis, long untilMillis) {}

    private final Platform platform;
    /** Each is ahead of the one before it, and the last is the present one. */
    private final ArrayDeque<Setting> settings = new ArrayDeque<>();
    /** The fastest setting from which it has lately jumped back. */
    private @Nullable Setting beforeFall;

    ClockJumps(Platform platform) {
        this.platform = platform;
    }

    void look() {
        long steady = TimeUnit.NANOSECONDS.toMillis(platform.steadyNanos());
        long offset = platform.wallMillis() - steady;
        if (!settings.isEmpty()) {
            // The process may have been paused, so a jump counts from when it is seen.
            long before = settings.removeLast().offsetMillis;
            settings.add(new Setting(before, steady));
            if (offset <= before - LEAST_MILLIS) {
                boolean isRecent = beforeFall != null && steady - beforeFall.untilMillis <= LONGEST_FALL_MILLIS;
                beforeFall = new Setting(
                        beforeFall != null && isRecent ? Math.max(before, beforeFall.offsetMillis) : before, steady);
            }
        }
        while (!settings.isEmpty() && settings.getLast().offsetMillis > offset - LEAST_MILLIS) {
            settings.removeLast();
        }
        settings.add(new Setting(offset, steady));
    }

    /** Whether it has jumped back in the last so many milliseconds, and is still behind. */
    boolean hasFallenBack(long patienceMillis) {
        look();
        Setting now = settings.getLast();
        return beforeFall != null && now.untilMillis - beforeFall.untilMillis <= patienceMillis
                && now.offsetMillis <= beforeFall.offsetMillis - LEAST_MILLIS;
    }

    /** By the slowest setting of the last so many milliseconds. */
    long wallMillis(long patienceMillis) {
        look();
        long steady = settings.getLast().untilMillis;
        return steady + settings.stream().filter(each -> steady - each.untilMillis <= patienceMillis).findFirst()
                .orElseThrow().offsetMillis;
    }
}
