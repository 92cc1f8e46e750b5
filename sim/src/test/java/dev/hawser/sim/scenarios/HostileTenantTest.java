package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Token;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A tenant that tries to reach what is not its own. */
class HostileTenantTest {
    @Test
    void aTenantGetsNothingFromGuessedNamesOrEditedSwappedAndInventedTokens() {
        Stage.play(s -> {
            String victims = s.commit().token();
            LogPosition victimsEntry = s.last(s.a);
            s.operator.createTenant("mallory", 1, key -> s.key = key);
            s.settle();
            Function<String, Reply> readTenant = name -> s.ask(s.b,
                    new Request.Read(s.key, name, STREAM, 0, 9, false, null));
            assertRefused(readTenant.apply(TENANT), ErrorCode.FORBIDDEN);
            assertEquals(readTenant.apply("no-such-tenant"), readTenant.apply(TENANT));
            assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.FORBIDDEN);
            assertRefused(s.ask(s.b, new Request.Feed(s.key, null, null, 0, 0, 9, 0)), ErrorCode.FORBIDDEN);
            assertEquals(List.of(), assertInstanceOf(Reply.FeedPage.class,
                    s.ask(s.b, new Request.Feed(s.key, "mallory", null, 0, 0, 9, 0))).events());

            String own = s
                    .commit(s.nodes, new Request.Append(s.key, "mallory", STREAM, 0, List.of(Event.json("1", "", "1"))))
                    .token();
            Function<String, Reply> readWith = token -> s.ask(s.b,
                    new Request.Read(s.key, "mallory", STREAM, 0, 9, false, token));
            assertInstanceOf(Reply.Page.class, readWith.apply(own));
            assertRefused(readWith.apply(victims), ErrorCode.BAD_TOKEN);
            for (int at = 0; at < own.length(); at++) {
                String edited = own.substring(0, at) + (own.charAt(at) == 'A' ? 'B' : 'A') + own.substring(at + 1);
                assertRefused(readWith.apply(edited), ErrorCode.BAD_TOKEN);
            }
            // Even with its own secret id, which no tenant is told.
            Id128 id = s.world.history.directory().tenant("mallory").id();
            LogPosition mine = s.last(s.a);
            for (LogPosition invented : List.of(victimsEntry, new LogPosition(mine.term(), mine.index(), Hash.ZERO))) {
                assertRefused(readWith.apply(new Token(0, invented).encode(s.world.cluster(), id)),
                        ErrorCode.BAD_TOKEN);
            }
            Token far = new Token(0, new LogPosition(mine.term(), 1_000_000_000, mine.hash()));
            assertRefused(readWith.apply(far.encode(s.world.cluster(), id)), ErrorCode.BEHIND);
        });
    }
}
