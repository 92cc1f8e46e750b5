package dev.hawser.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.pools.Payer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
    private final Queue<Runnable> threads = new ArrayDeque<>();
    private final FairExecutor executor = new FairExecutor(threads::add, 4);
    private final List<String> ran = new ArrayList<>();

    @Test
    void aTenantWithABacklogLeavesThreadsFree() {
        submit("hog", 300);
        assertEquals(2, threads.size());
        submit("neighbour", 1);
        assertEquals(3, threads.size());
    }

    @Test
    void whenEveryThreadIsBusyANewcomerWaitsForOneTaskOfEachOther() {
        submit("a", 300);
        submit("b", 300);
        submit("neighbour", 1);
        while (!threads.isEmpty()) {
            threads.remove().run();
        }
        assertEquals(601, ran.size());
        assertEquals(List.of("a", "a", "b", "b", "a", "neighbour"), ran.subList(0, 6));
    }

    @Test
    void theNextStepOfWorkGoesAheadOfItsOwnPayersBacklogButNotOfAnothers() {
        executor.execute(Payer.tenant("a"), () -> {
            executor.execute(Payer.tenant("a"), () -> ran.add("a's next step"));
            executor.execute(Payer.tenant("b"), () -> ran.add("b's newest"));
        });
        submit("a", 3);
        submit("b", 4);
        while (!threads.isEmpty()) {
            threads.remove().run();
        }
        assertEquals(List.of("a", "a's next step", "a", "a"), ran.stream().filter(t -> t.startsWith("a")).toList());
        assertEquals(List.of("b", "b", "b", "b", "b's newest"), ran.stream().filter(t -> t.startsWith("b")).toList());
    }

    @Test
    void aPayerThatRestsHoldsNoThread() {
        Queue<Runnable> resting = new ArrayDeque<>();
        FairExecutor paced = new FairExecutor(threads::add, 1, (_, work, rested) -> {
            work.run();
            resting.add(rested);
        });
        List.of("scan", "scan", "other").forEach(name -> paced.execute(Payer.tenant(name), () -> ran.add(name)));
        while (!threads.isEmpty()) {
            threads.remove().run();
        }
        assertEquals(List.of("scan", "other"), ran);
        resting.remove().run();
        threads.remove().run();
        assertEquals(List.of("scan", "other", "scan"), ran);
    }

    private void submit(String tenant, int tasks) {
        IntStream.range(0, tasks).forEach(_ -> executor.execute(Payer.tenant(tenant), () -> ran.add(tenant)));
    }
}
