package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Passes;
import dev.hawser.directory.Notices;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.sim.faults.Archivist;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** A stage with an archive, and a key that may erase the tenant's streams. */
final class Removing {
    String eraser;

    private final Stage s;

    Removing(Stage s) {
        this.s = s;
        s.operator.issueEraser(TENANT, key -> eraser = key);
        s.until("the key exists", () -> eraser != null);
    }

    static void play(BiConsumer<Stage, Removing> script) {
        Stage.play(7, 1, s -> {
            new Archivist(s.world, s.operator).setArchive();
            Removing removing = new Removing(s);
            s.run(SECOND);
            script.accept(s, removing);
        });
    }

    Request.Erase signed(String key, String stream) {
        return Passes.sign(new Request.Erase(key, TENANT, stream), s.world.cluster().toString(), s.world.trueMillis());
    }

    Reply tryErase(String stream) {
        return s.ask(s.leader(s.nodes), signed(eraser, stream));
    }

    Reply.Erased erase(String stream) {
        Reply reply = tryErase(stream);
        return assertInstanceOf(Reply.Erased.class, reply, reply.toString());
    }

    /** Returns why the directory refused the order, or null. */
    String order(Change change) {
        List<Outcome> outcomes = new ArrayList<>();
        s.operator.order(List.of(change), outcomes::add);
        s.until("the order is recorded", () -> !outcomes.isEmpty());
        return outcomes.getFirst().refusal();
    }

    /** The simulated operator's own orders have none. */
    void orderWithDate(Change change) {
        SignedCommand order = new SignedCommand(Id128.random(s.world.dice), "", s.world.trueMillis(), List.of(change))
                .asOf(s.world.history.directory().position());
        for (Id128 step : List.of(Notices.idOf(order.id()), order.id())) {
            s.world.network.running().forEach(boot -> {
                var _ = boot.engine().submit(s.operator.sign(order));
            });
            s.until("the order is recorded", () -> s.world.history.directory().outcome(step) != null);
            s.run(SECOND / 10);
        }
        s.run(SECOND);
    }

    /** A clock that steps forward looks like a pause, and costs A its place for a while. */
    void missetLeadersClock(long millis) {
        s.a.setClockError(millis);
        s.run(5 * SECOND);
        s.within(120 * SECOND, "A leads", () -> s.replica(s.a).takesProposals());
    }

    Tenant tenant() {
        return s.world.history.directory().tenant(TENANT);
    }

    /** Those that shard 0 has committed. */
    <T extends Ruling> List<T> committed(Class<T> kind) {
        return s.world.history.log(0).stream()
                .map(fact -> fact.entry.body() instanceof RulingEntry entry ? entry.ruling() : null)
                .filter(kind::isInstance).map(kind::cast).toList();
    }
}
