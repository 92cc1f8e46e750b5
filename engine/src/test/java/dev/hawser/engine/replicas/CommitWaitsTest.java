package dev.hawser.engine.replicas;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.engine.loop.Waits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CommitWaitsTest {
    private final CommitWaits waits = new CommitWaits();

    private Waits.Wait await(long index) {
        Waits.Wait wait = new Waits.Wait(0, () -> {}, () -> {});
        waits.add(index, wait);
        return wait;
    }

    /** A look at every wait for each commit would not end in time. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCommitDoesNotVisitTheWaitsForLaterOnes() {
        int many = 500_000;
        for (int i = 0; i < many; i++) {
            await(many + 1);
        }
        for (int commit = 1; commit <= many; commit++) {
            assertEquals(List.of(), waits.takeThrough(commit));
        }
        assertEquals(many, waits.takeThrough(many + 1).size());
    }

    @Test
    void thoseThatAreDueComeInTheirOwnOrder() {
        List<Waits.Wait> due = List.of(await(3), await(1), await(2), await(1));
        await(4);
        assertEquals(due, waits.takeThrough(3));
    }
}
