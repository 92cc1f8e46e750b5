package dev.hawser.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Retirements;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Hold;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Stubs;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both verifiers take a stub only with the removal that covers it. */
class RemovedEventsTest {
    private static final String WITHHELD = "its events are withheld, and no removal covers them";

    @TempDir
    Path dir = Path.of("");
    private final World world = new World(1);

    RemovedEventsTest() {
        world.appendNeighbour(1);
    }

    private EventBatch section(String stream) {
        return world.eventBatch(world.acme, "acme", stream, 1, Event.json("a", "T", "1"), Event.json("b", "T", "2"));
    }

    private void addStub(String stream, Remains left) {
        strip(world.add(0, section(stream)), (_, _, _) -> left);
    }

    private void strip(Entry entry, Coverage coverage) {
        world.logs.get(entry.shard()).set((int) entry.index() - 1, Stubs.strip(entry, coverage));
    }

    private void rule(int shard, Ruling ruling) {
        world.add(shard, new RulingEntry(ruling, World.NOW, 0, world.seals(List.of(1, 2, 3), Hash.ZERO)));
    }

    private Removal erasure(String stream) {
        return Removal.ofStream(world.acme, "acme", stream, "dpo");
    }

    private Removal expiry(String prefix, long through) {
        return Removal.ofPrefix(world.acme, "acme", prefix, through, "ops");
    }

    private void assertHolds() throws Exception {
        new Verifiers(dir, world.cluster).assertHolds(Retirements.NONE, World.file(world.head(), world.pages()));
    }

    private void assertWithholds(long index) throws Exception {
        new Verifiers(dir, world.cluster).assertRefused("entry " + index + ": " + WITHHELD, Retirements.NONE,
                World.file(world.head(), world.pages()));
    }

    @Test
    void anErasureCoversOneSectionOfAnEntry() throws Exception {
        strip(world.add(0, EventsBody.of(List.of(section("gone"), section("kept")))),
                (_, stream, _) -> stream.equals("gone") ? Remains.DIGESTS : Remains.EVENTS);
        assertWithholds(1);
        rule(0, erasure("gone"));
        assertHolds();

        ExportChecker checker = new ExportChecker(world.head(), world.root);
        world.pages().forEach(page -> checker.accept(new ExportPage(world.cluster, page), _ -> {}));
        assertEquals(List.of(2L, 2L), List.of(checker.events(), checker.removedEvents()));
    }

    @Test
    void anErasureCoversEventsOfTheFirstFormat() throws Exception {
        world.appendNeighbour(0);
        Entry old = world.appendInFormat1("gone", 1, Event.json("a", "T", "1"));
        strip(old, (_, _, _) -> Remains.DIGESTS);
        rule(old.shard(), erasure("gone"));
        assertHolds();
    }

    @Test
    void noOtherRulingCoversAStub() throws Exception {
        addStub("gone", Remains.DIGESTS);
        rule(0, erasure("gon"));
        rule(1, erasure("gone"));
        rule(0, Removal.ofStream(world.neighbour, "globex", "gone", "dpo"));
        rule(0, new Hold(world.acme, "acme", Id128.ZERO, "gone", true));
        rule(0, expiry("", 1));
        assertWithholds(1);
        rule(0, erasure("gone"));
        assertHolds();
    }

    @Test
    void anExpiryCoversItsPrefixThroughItsIndex() throws Exception {
        addStub("log-1", Remains.ID_KEYS);
        addStub("log-1", Remains.ID_KEYS);
        addStub("mail", Remains.ID_KEYS);
        rule(0, expiry("log-", 1));
        assertWithholds(2);
        rule(0, expiry("log-", 3));
        assertWithholds(3);
        rule(0, expiry("", 3));
        assertHolds();
    }

    @Test
    void savedPositionsNeverExpire() throws Exception {
        addStub(Limits.POSITION_PREFIX + "mailer", Remains.ID_KEYS);
        rule(0, expiry("", 1));
        assertWithholds(1);
    }
}
