package dev.hawser.archive.purge;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.VolumeContents;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.archive.volume.Volume;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the erasures that a recovery would undo, since neither its copy nor {@link LaterErasures} has them. Their certificates are lost or
 * signed by retired keys, or the copy has gone its own way past them. It goes by every base and volume in the store, which anyone
 * may have made up, so what it finds only ever stops a recovery. It throws {@link StoreException} if the store fails.
 */
public final class UnkeptErasures {
    private static final int MOST_NAMED = 1000;

    /** The log that the recovery goes on from. */
    public interface Copy {
        boolean has(LogPosition entry);

        /** Whether nobody can read that stream there. */
        boolean hides(Removal erasure);
    }

    /** What is kept of each base, since there can be very many. */
    private record Link(Hash digest, Hash previous, long attempt, LogPosition end, long lastRemoval,
            boolean isGivenUp) {}

    private final LaterErasures later;
    private final ShardObjects objects;
    private final ChosenLog chosen;
    private final Copy copy;
    private final Map<Hash, Link> bases = new HashMap<>();
    private final NavigableSet<String> unreadable = new ConcurrentSkipListSet<>();

    /** For one search. */
    public UnkeptErasures(LaterErasures later, ChosenLog chosen, Copy copy) {
        this.later = later;
        objects = later.objects();
        this.chosen = chosen;
        this.copy = copy;
    }

    /** In words, or empty if there are none. */
    public String find() {
        return find(later.after(chosen).removals(), MOST_NAMED);
    }

    /** The same, where no more than these are kept. It names every one. */
    public String find(List<KeptRemoval> kept) {
        return find(kept, Integer.MAX_VALUE);
    }

    private String find(List<KeptRemoval> kept, int mostNamed) {
        List<String> names = objects.store().stream(objects.folder(), "").map(ObjectStore.Item::name)
                .filter(name -> name.endsWith("-0") || objects.parseBase(name) != null).toList();
        later.each(names.stream().flatMap(name -> Stream.ofNullable(objects.parseBase(name))), this::link).stream()
                .flatMap(Optional::stream).forEach(link -> bases.put(link.digest, link));
        Set<Removal> found = new LinkedHashSet<>();
        later.each(lackedBases().stream(), this::erasuresOf).forEach(found::addAll);
        Set<Long> described = bases.values().stream().map(Link::attempt).collect(Collectors.toSet());
        later.each(names.stream().flatMap(name -> Stream.ofNullable(objects.parse(name)))
                .filter(chain -> !described.contains(chain.attempt())), this::erasuresIn).forEach(found::addAll);
        kept.forEach(each -> found.remove(each.removal()));
        List<Removal> lacked = found.stream().filter(erasure -> !copy.hides(erasure)).toList();
        List<String> doubts = new ArrayList<>();
        if (!unreadable.isEmpty()) {
            doubts.add("the removals of " + unreadable.getFirst() + " cannot be read");
        }
        if (!lacked.isEmpty()) {
            doubts.add("the store shows erasures that the copy lacks and that cannot be kept, of "
                    + lacked.stream().limit(mostNamed).map(each -> "stream " + each.name() + " of " + each.tenant())
                            .collect(Collectors.joining(", "))
                    + (lacked.size() > mostNamed ? " and " + (lacked.size() - mostNamed) + " more" : "")
                    + " (a stream that you erase again no longer counts)");
        }
        return String.join(", and ", doubts);
    }

    private Optional<Link> link(Hash digest) {
        return Optional.ofNullable(later.base(digest)).map(base -> new Link(digest, base.previous(), base.attempt(),
                base.end(), base.rulings().lastRemoval(),
                chosen.hasGoneOnWithout(base.history()) || isOfEarlierEra(base.end())));
    }

    /** The copy has all that the restore kept of those. */
    private boolean isOfEarlierEra(LogPosition entry) {
        return entry.term() < later.eras().term();
    }

    private List<Link> lackedBases() {
        Set<Hash> held = new HashSet<>();
        List<Link> lacked = new ArrayList<>();
        for (Link link : bases.values().stream().filter(each -> !each.isGivenUp && each.lastRemoval > 0)
                .sorted(Comparator.comparingLong((Link each) -> each.end.index()).reversed()).toList()) {
            if (held.contains(link.digest) || isInCopy(link)) {
                held.add(link.previous);
            } else {
                lacked.add(link);
            }
        }
        return lacked;
    }

    /** Those of its own volume. If the base before it is lost, the heads speak for all the earlier ones. */
    private List<Removal> erasuresOf(Link link) {
        Link before = bases.get(link.previous);
        if (before != null && link.lastRemoval <= before.end.index()) {
            return List.of();
        }
        List<Removal> erasures = Strays.unlessDamaged(() -> before == null
                ? later.erasures(objects.base(link.digest), 0, _ -> unreadable.add(objects.baseName(link.digest)))
                : erasuresAmong(VolumeContents.links(objects, objects.base(link.digest))));
        if (erasures == null) {
            unreadable.add(objects.baseName(link.digest));
        }
        return erasures == null ? List.of() : erasures;
    }

    private boolean isInCopy(Link link) {
        return Boolean.TRUE.equals(Strays.unlessDamaged(() -> copy.has(link.end)));
    }

    /** Of a volume whose base is lost, or was never stored. */
    private List<Removal> erasuresIn(ObjectId chain) {
        return Objects.requireNonNullElse(Strays.unlessDamaged(
                () -> erasuresAmong(ChainPage.links(objects.cluster(), objects.read(chain, 0, 2 * Volume.MAX_BYTES)))),
                List.of());
    }

    private List<Removal> erasuresAmong(List<ChainPage.Link> links) {
        return links.stream().filter(link -> !isOfEarlierEra(link.position()))
                .flatMap(link -> link.body() instanceof RulingEntry entry && entry.ruling() instanceof Removal removal
                        && removal.scope() == Removal.Scope.STREAM ? Stream.of(removal) : Stream.empty())
                .toList();
    }
}
