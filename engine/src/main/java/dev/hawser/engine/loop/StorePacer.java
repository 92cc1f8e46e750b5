package dev.hawser.engine.loop;

import dev.hawser.protocol.Urgency;
import dev.hawser.storage.Pacer;
import dev.hawser.storage.Step;
import java.io.IOException;

/** Has the {@link Budget} pay for each step of the store's background jobs before that job takes another. */
public record StorePacer(Loop loop) implements Pacer {
    @Override
    public boolean run(Urgency urgency, Step step, Runnable next) throws IOException {
        long began = loop.platform.nanos();
        boolean worked = step.run();
        long nanos = loop.platform.nanos() - began;
        if (worked) {
            // The log's syncs wait behind such a step however many cores are idle, so it costs them all.
            loop.afterPaying(urgency, (long) (nanos * Math.max(1, loop.settings.cores())), next);
        }
        return worked;
    }
}
