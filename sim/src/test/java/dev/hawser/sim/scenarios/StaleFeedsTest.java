package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Call;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** "Nothing new" from a replica whose leader is well, but which has stopped taking entries. */
class StaleFeedsTest {
    @ParameterizedTest
    @ValueSource(strings = {"full disk", "lost entries"})
    void aReplicaThatHasStoppedSaysBehindUntilItCatchesUp(String cause) {
        Stage.play(s -> {
            s.commit();
            s.settle();
            Runnable cure;
            if (cause.equals("full disk")) {
                s.b.disk.setCapacity(s.b.disk.usedBytes());
                cure = () -> s.b.disk.setCapacity(Long.MAX_VALUE);
            } else {
                cure = s.world.network.filter((_, to, message) -> to != s.b.node
                        || !(message instanceof Message.Entries || message instanceof Message.Append));
            }
            for (int i = 0; i < 20; i++) {
                s.commit();
                s.run(100 * MILLI);
            }
            long stoppedAt = s.committed(s.b);
            assertTrue(stoppedAt < s.committed(s.a));
            assertRefused(s.ask(s.b, poll(s, stoppedAt, 2000)), ErrorCode.BEHIND);

            Call next = s.send(s.b, poll(s, stoppedAt, 5000));
            s.within(SECOND / 2, "the next reader is sent on without its wait", () -> next.reply() != null);
            assertRefused(next.reply(), ErrorCode.BEHIND);

            cure.run();
            s.read(s.b, s.commit().token());
            s.settle();
            assertEquals(List.of(),
                    assertInstanceOf(Reply.FeedPage.class, s.ask(s.b, poll(s, s.committed(s.b), 100))).events());
        });
    }

    @Test
    void aCursorAheadOfTheReplicaIsNotTakenForAnotherHistory() {
        Stage.play(s -> {
            Stage.Dam entries = s.dam((_, to, message) -> to == s.b.node
                    && (message instanceof Message.Entries || message instanceof Message.Append));
            s.commit();
            long cursor = s.committed(s.a);
            assertRefused(s.ask(s.b, poll(s, cursor, 100)), ErrorCode.BEHIND);

            entries.remove();
            s.read(s.b, s.commit().token());
            assertEquals(1, assertInstanceOf(Reply.FeedPage.class, s.ask(s.b, poll(s, cursor, 100))).events().size());
        });
    }

    @Test
    void idleReadersShareTheirProofs() {
        Stage.play(s -> {
            s.commit();
            s.settle();
            Set<Long> rounds = new HashSet<>();
            var _ = s.world.network.filter((from, _, message) -> {
                if (from.node() == s.b.node && message instanceof Message.Probe probe) {
                    rounds.add(probe.id());
                }
                return true;
            });
            List<Call> polls = new ArrayList<>();
            for (int i = 0; i < 300; i++) {
                polls.add(s.send(s.b, poll(s, s.committed(s.b), 5000)));
                s.run(10 * MILLI);
            }
            polls.forEach(poll -> assertInstanceOf(Reply.FeedPage.class, s.await(poll)));
            assertTrue(!rounds.isEmpty() && rounds.size() <= 4, rounds.size() + " rounds for 3 s of polls");
        });
    }

    private static Request poll(Stage s, long after, int waitMillis) {
        return new Request.Feed(s.key, Stage.TENANT, null, 0, after, 100, waitMillis);
    }
}
