package dev.hawser.engine.removals;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

import org.jspecify.annotations.Nullable;

/**
 * How this process has seen its wall clock set. A mark in the future looks the same whether the clocks were fast then or
 * are slow now, and only one who saw a clock leave its setting and come back can tell. On the loop.
 */
final class ClockSettings {
    /** Settings that are this close count as one. */
    private static final long SAME_MILLIS = TimeUnit.MINUTES.toMillis(1);
    private static final int MOST_SETTINGS = 16;

    private static final class Setting {
        final long firstMillis;
        long lastMillis;
        long leadMillis;
        long seconds;

        Setting(long nowMillis) {
            firstMillis = nowMillis;
        }

        /** Allows for the lead of a mark, and for other leaders' clocks. */
        boolean hasShown(long timeMillis) {
            return timeMillis >= firstMillis - Objections.LATEST_MARK_MILLIS
                    && timeMillis <= lastMillis + Objections.LATEST_MARK_MILLIS;
        }
    }

    /** In the order in which they were first seen. */
    private final List<Setting> seen = new ArrayList<>();
    private @Nullable Setting current;

    /** @param leadMillis how far the wall clock is ahead of one that nobody sets */
    void eachSecond(long nowMillis, long leadMillis) {
        current = seen.stream().filter(setting -> Math.abs(setting.leadMillis - leadMillis) <= SAME_MILLIS).findFirst()
                .orElseGet(() -> add(new Setting(nowMillis)));
        current.leadMillis = leadMillis;
        current.lastMillis = nowMillis;
        current.seconds++;
    }

    private Setting add(Setting setting) {
        if (seen.size() == MOST_SETTINGS) {
            seen.stream().min(Comparator.comparingLong(each -> each.seconds)).ifPresent(seen::remove);
        }
        seen.add(setting);
        return setting;
    }

    /** Whether the clock showed this time while it was away from its present setting, which it has kept for longer. */
    boolean wasAway(long timeMillis) {
        Setting now = current;
        return now != null && seen.subList(seen.indexOf(now), seen.size()).stream()
                .anyMatch(later -> later.seconds < now.seconds && later.hasShown(timeMillis));
    }
}
