package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.TenantLayout;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Hold;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.TimeMarks;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.catalog.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredRulingsTest {
    private final Batches batches = new Batches(1);
    private final EventBatch ann = batches.eventBatch("ann", 1, 2, 10);
    private final Id128 tenant = ann.owner();
    private final Hold first = new Hold(tenant, "t", new Id128(1, 1), "a", true);
    private final Hold second = new Hold(tenant, "t", new Id128(2, 2), "b".repeat(256), true);
    private final List<SealedBatch> log = new ArrayList<>(List.of(Batches.control(0, 1, Batches.origin(0))));

    @Test
    void aRemovalCountsOnceItCommitsAndAnErasedHeadOutlastsMerges() throws IOException {
        SteppedStore s = open();
        append(s, ann);
        append(s, entry(Removal.ofStream(tenant, "t", "ann", "key")));
        s.store.commit(0, 2);
        s.tick(3);
        s.losePowerAndStart();
        assertEquals(Rulings.NONE, s.store.rulings(0));
        assertEquals(new Store.Head(2, 2), s.store.head(0, Batches.streamKey("ann")));
        fill(s);
        throughRestarts(s, () -> {
            assertEquals(new Rulings(3, 0, Map.of(), TimeMarks.NONE), s.store.rulings(0));
            assertEquals(new Store.Head(Removal.ERASED_VERSION, 3), s.store.head(0, Batches.streamKey("ann")));
        });
    }

    @Test
    void trimmedHoldsStayAndLaterReleasesStillCount() throws IOException {
        SteppedStore s = open();
        append(s, entry(first));
        append(s, entry(second));
        fill(s);
        StoredBase base = base(log.size() - 5, Rulings.NONE.with(2, first).with(3, second));
        append(s, entry(first.released()));
        Rulings expected = new Rulings(0, log.size(), Map.of(tenant, List.of(new Rulings.Standing(3, second))),
                TimeMarks.NONE);
        fill(s);
        s.store.rebase(base);
        fill(s);
        s.tick(70);
        throughRestarts(s, () -> assertEquals(expected, s.store.rulings(0)));
    }

    @Test
    void aReplicaThatStartsFromABaseHasItsHolds() throws IOException {
        SteppedStore s = open();
        log.add(Batches.of(0, 1, log.getLast().end(), List.of(entry(first))));
        s.store.rebase(base(2, Rulings.NONE.with(2, first)));
        throughRestarts(s, () -> assertEquals(first, s.store.rulings(0).stopping(Removal.ofTenant(tenant, "t", "op"))));
    }

    private void throughRestarts(SteppedStore s, Runnable check) throws IOException {
        s.tick(3);
        check.run();
        s.losePowerAndStart();
        check.run();
        s.disk.kill();
        if (!s.files(Manifest.FILE).isEmpty()) {
            s.disk.delete(Manifest.FILE);
        }
        s.start();
        check.run();
    }

    private SteppedStore open() throws IOException {
        SteppedStore s = new SteppedStore(1);
        s.store.append(log.getFirst());
        return s;
    }

    private static RulingEntry entry(Ruling ruling) {
        return new RulingEntry(ruling, 0, 1, List.of());
    }

    private void append(SteppedStore s, Body body) {
        log.add(Batches.of(0, 1, log.getLast().end(), List.of(body)));
        s.store.append(log.getLast());
    }

    private void fill(SteppedStore s) {
        for (int i = 0; i < 600; i++) {
            append(s, batches.eventBatch("s" + log.size(), 1, 1, 300));
            s.store.commit(0, log.size());
            s.tick(i % 20 == 0 ? 1 : 0);
        }
    }

    private StoredBase base(int trimmed, Rulings rulings) {
        SealedBatch last = log.getLast();
        Base base = new Base(0, Hash.ZERO, 0, 0, last.end(), last.signedHead(), log.getFirst().first(),
                Base.Totals.NONE, List.of(), List.of(),
                new TenantLayout(0, List.of(new PageRef(new ObjectId(0, 0), 0, 1, Hash.ZERO)), List.of(), List.of(), 0,
                        false, 0, 0, 0, List.of()),
                rulings);
        return new StoredBase(
                new ArchiveCertificate(new ArchiveStatement(0, 0, Hash.ZERO, last.end(), base.digest()), List.of()),
                base, log.get(trimmed - 1).end());
    }
}
