package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Keys;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiringKeysTest {
    @Test
    void aFeedThatWaitsPastItsKeysEndGetsNoLaterEvent() {
        Stage.play(s -> {
            BearerKey bearer = Keys.credential(s.world.dice);
            String key = bearer.text(0);
            Instant end = Instant.ofEpochMilli(s.b.boot().wallMillis()).plusSeconds(5);
            s.operator.order(List.of(new Change.IssueCredential(
                    Credential.of(bearer.hash(), Access.CONSUME, List.of(), "").expiringAt(end))), _ -> {});
            s.until("B knows the key", () -> s.b.boot().engine().directory().unrevoked(key) != null);
            s.read(s.b, s.commit().token());
            assertInstanceOf(Reply.FeedPage.class, s.ask(s.b, new Request.Feed(key, null, null, 0, 0, 10, 0)));

            Call waiting = s.send(s.b, new Request.Feed(key, null, null, 0, s.committed(s.b), 10, 9000));
            s.run(6 * SECOND);
            assertNull(waiting.reply());
            s.commit();
            assertRefused(s.await(waiting), ErrorCode.UNAUTHENTICATED);
        });
    }
}
