package dev.hawser.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class LowPriorityTest {
    private static int nice() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
    }

    @Test
    void onlyTheNewThreadGivesWay() throws Exception {
        int before = nice();
        FutureTask<Integer> inside = new FutureTask<>(LowPriorityTest::nice);
        LowPriority.of(Thread::new).newThread(inside).start();
        // A process that is nicer still may not be allowed to go back.
        assertEquals(10, Math.min(10, inside.get()));
        assertEquals(before, nice());
    }
}
