package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.sim.world.Machine;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class RecentReadTest {
    @Test
    void onlyAReadOfOneEventInMemoryIsAnsweredByTheThreadThatBroughtIt() {
        Stage.play(s -> {
            Reply.Appended last = s.commit();
            Request.Read read = new Request.Read(s.key, Stage.TENANT, Stage.STREAM, last.version(), 100, false,
                    last.token());
            s.run(SECOND);
            Reply.Page page = assertInstanceOf(Reply.Page.class, atOnce(s.b, read));
            assertEquals(1, page.events().size());

            s.b.kill();
            s.b.start();
            s.read(s.b, last.token());
            assertEquals(page, s.ask(s.b, read));
            assertNull(atOnce(s.b, read), "the entry is now only on the disk");

            s.commit();
            s.run(SECOND);
            assertNull(atOnce(s.c, read), "the page now has two events");
        });
    }

    private static Reply atOnce(Machine at, Request.Read read) {
        AtomicReference<Reply> reply = new AtomicReference<>();
        at.boot().engine().handle(read, Pools.forMemory(0).open(Payer.OPERATORS), reply::set);
        return reply.get();
    }
}
