package dev.hawser.archive.purge;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.shard.ArchivedRemovals;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.topology.Eras;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the erasures and expiries that the archive proves and a copy of a shard may lack, which a recovery from that copy must keep.
 * {@link UnkeptErasures} finds the rest. Every call waits for the store, and throws {@link StoreException} if that fails.
 *
 * @param atOnce how many objects it reads side by side, since each erasure has a volume of its own. With 1 it starts no thread.
 */
public record LaterErasures(ShardObjects objects, StoreGate gate, Eras eras, int atOnce) {
    /** @param proved null unless keys in force have signed it */
    private record Listed(@Nullable ArchiveStatement proved, String damage) {}

    /** {@code damage} says why there may be more, or is empty. */
    public record Found(List<KeptRemoval> removals, String damage) {}

    /** Of every branch that may have left the copy's log, but for those that it has gone on without. */
    public Found after(ChosenLog copy) {
        return after(copy, _ -> true);
    }

    /** The same, with the expiries of only some histories. */
    public Found after(ChosenLog copy, Predicate<RecoveryRecord> keepsExpiries) {
        // A recovery from an older copy may have a shorter log.
        long shared = gate.recoveries(gate.catalog().recoveries(objects.shard()).stream()).stream()
                .filter(other -> !copy.hasGoneOnWithout(other)).mapToLong(copy.history()::sharesThrough)
                .reduce(copy.sharedWithItsPast(), Math::min);
        List<String> damage = new ArrayList<>();
        Set<KeptRemoval> found = new LinkedHashSet<>();
        for (Base tip : tips(certifiedAfter(shared, damage::add), damage::add)) {
            if (!copy.hasGoneOnWithout(tip.history()) && !copy.mayHaveGoneOnWithout(tip.history())) {
                long both = Math.min(copy.commit(), copy.history().sharesThrough(tip.history()));
                erasures(tip, both, damage::add).stream().map(KeptRemoval::erasure).forEach(found::add);
                if (keepsExpiries.test(tip.history())) {
                    Stream.ofNullable(Fetch.unlessDamaged(() -> expiries(tip, both, copy.last()), damage::add))
                            .forEach(found::addAll);
                }
            }
        }
        return new Found(List.copyOf(found), damage.isEmpty() ? "" : damage.getFirst());
    }

    /** The newest first. One that fails its check matters only if none that is in force is newer. */
    private List<ArchiveStatement> certifiedAfter(long index, Consumer<String> damage) {
        // The newest counts at any index: a copy that it did not hold back has had an election since, and may have passed it.
        Stream<ObjectStore.Item> items = Stream.concat(gate.catalog().certificates(objects.shard()).limit(1),
                gate.catalog().certificates(objects.shard()).takeWhile(item -> Catalog.through(item) > index));
        List<Listed> listed = each(items.distinct(), this::read);
        listed.stream().takeWhile(each -> each.proved == null).map(Listed::damage).filter(why -> !why.isEmpty())
                .forEach(damage);
        return listed.stream().flatMap(each -> Stream.ofNullable(each.proved))
                .filter(each -> each.end().index() > index).toList();
    }

    private Listed read(ObjectStore.Item item) {
        StringBuilder damage = new StringBuilder();
        ArchiveCertificate certificate = Fetch.unlessDamaged(() -> gate.certificate(objects.shard(), item),
                damage::append);
        return new Listed(certificate != null && gate.isInForce(certificate) ? certificate.statement() : null,
                damage.toString());
    }

    /** Of each branch, the newest base that the store gives. */
    private List<Base> tips(List<ArchiveStatement> certified, Consumer<String> damage) {
        List<Base> tips = new ArrayList<>();
        Set<Hash> covered = new HashSet<>();
        Set<Hash> beforeLost = new HashSet<>();
        List<ArchiveStatement> lost = new ArrayList<>();
        for (ArchiveStatement each : certified) {
            Base tip = covered.contains(each.base()) ? null : base(each.base());
            if (tip != null) {
                tips.add(tip);
                covered.add(each.base());
            }
            if (covered.contains(each.base())) {
                covered.add(each.previous());
                continue;
            }
            if (beforeLost.add(each.base())) {
                lost.add(each);
            }
            beforeLost.add(each.previous());
        }
        LogPosition purged = lost.isEmpty() ? null : lastPurged();
        lost.stream().filter(each -> purged == null || !wasDropped(each, purged))
                .forEach(each -> damage.accept("the archive has lost or changed " + objects.baseName(each.base())));
        return tips;
    }

    /** The end of the base that the last purge went by. One that only dropped a history shows only in its last record. */
    private @Nullable LogPosition lastPurged() {
        return new LastPurge.Search(objects, gate, eras).find().map(LastPurge::end)
                .or(() -> gate.certificates(objects.shard()).filter(gate::isInForce)
                        .flatMap(each -> Stream.ofNullable(base(each.statement().base()))).findFirst()
                        .map(newest -> newest.rulings().purge(PurgeRecord.Stage.GONE)).map(gone -> base(gone.base()))
                        .map(Base::end))
                .orElse(null);
    }

    /** A purge leaves the certificates of a history that it drops. They go back past the purge's base, and not through it. */
    private boolean wasDropped(ArchiveStatement lost, LogPosition purged) {
        ArchiveStatement oldest = lost;
        for (Iterator<ArchiveCertificate> older = gate.certificates(objects.shard(), lost.end().index())
                .iterator(); oldest.end().index() > purged.index() && older.hasNext();) {
            ArchiveStatement next = older.next().statement();
            oldest = next.base().equals(oldest.previous()) ? next : oldest;
        }
        if (oldest.end().index() <= purged.index()) {
            return !oldest.end().equals(purged);
        } else if (oldest.previous().equals(Hash.ZERO)) {
            return true;
        }
        Base before = base(oldest.previous());
        return before != null && before.end().index() < purged.index();
    }

    /** Null if it is lost or damaged. */
    @Nullable
    Base base(Hash digest) {
        return Strays.unlessDamaged(() -> objects.base(digest));
    }

    /** Those of a base that come after an entry, in their order. One that cannot be read hides no other. */
    List<Removal> erasures(Base base, long after, Consumer<String> damage) {
        ArchivedRemovals removals = new ArchivedRemovals(base, pages());
        List<Long> places = Fetch.unlessDamaged(() -> Fetch.patiently(() -> removals.erasuresAfter(after)), damage);
        NavigableSet<String> unreadable = new ConcurrentSkipListSet<>();
        List<Removal> erasures = each(places == null ? Stream.<Long>empty() : places.stream(),
                index -> Optional.ofNullable(Fetch.unlessDamaged(
                        () -> Fetch.patiently(() -> removals.erasureAt(objects.cluster(), index)), unreadable::add)))
                .stream().flatMap(Optional::stream).toList();
        unreadable.forEach(damage);
        return erasures;
    }

    /** Each is cut to the copy's length. The copy's tail may be another, so each is also given without that. */
    private List<KeptRemoval> expiries(Base base, long after, long last) {
        PageReader pages = pages();
        ArchivedLog log = new ArchivedLog(objects.cluster(), base, pages, pages);
        return base.rulings().all().stream().<KeptRemoval>mapMulti((standing, kept) -> {
            if (standing.index() > after && standing.ruling() instanceof Removal removal
                    && removal.scope() == Removal.Scope.PREFIX) {
                LongStream.of(last, after).map(end -> Math.min(end, removal.through())).filter(end -> end > 0)
                        .distinct().forEach(end -> kept.accept(KeptRemoval.expiry(removal, log.slot(end).position())));
            }
        }).toList();
    }

    private PageReader pages() {
        return new PageReader(objects.shard(), objects, PageReader.cacheForScans(1));
    }

    <T, R> List<R> each(Stream<T> items, Function<T, R> read) {
        return (atOnce == 1 ? items.map(read) : items.gather(Gatherers.mapConcurrent(atOnce, read))).toList();
    }
}
