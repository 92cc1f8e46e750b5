package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Configuration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds every history of a shard that one era's certificates prove, and the end of the one to follow. */
final class ShardBranches {
    private final ShardCertificates certificates;
    private final Catalog catalog;
    private final Listing listing;
    private final HistoryChoice choice;
    private final boolean isOneChain;
    private final Set<Chain> live = new HashSet<>();

    /** {@code readsAll} is false to go by the names where those show one chain, since a shard may have millions. */
    ShardBranches(ShardCertificates certificates, Catalog catalog, Listing listing, HistoryChoice choice,
            boolean readsAll) {
        this.certificates = certificates;
        this.catalog = catalog;
        this.listing = listing;
        this.choice = choice;
        isOneChain = !readsAll && hasOneForEachVolume();
    }

    /** A leader publishes each certificate before it cuts the next volume, so one history has one for each. */
    private boolean hasOneForEachVolume() {
        Base newest = baseAt(listing.newest());
        Base oldest = baseAt(listing.oldest());
        return newest != null && oldest != null
                && listing.count() == newest.totals().volumes() - oldest.totals().volumes() + 1;
    }

    private @Nullable Base baseAt(long index) {
        return Fetch.patiently(() -> catalog.certificates(certificates.shard, index).findFirst()).map(this::sound)
                .map(certificates::soundBase).orElse(null);
    }

    /** Null if there is no sound certificate. {@code notes} hears of each history that is passed over. */
    @Nullable
    ArchiveCertificate end(Consumer<String> notes) {
        List<Chain> chains = chains(_ -> true);
        if (!chains.stream().allMatch(chain -> certificates.isInForce(chain.tip))) {
            List<Configuration> proven = chains(certificates::isInForce).stream()
                    .map(chain -> certificates.soundBase(chain.tip)).filter(Objects::nonNull)
                    .map(base -> ShardCertificates.control(base).configuration()).toList();
            Predicate<ArchiveCertificate> stands = each -> certificates.isInForce(each)
                    || proven.stream().noneMatch(members -> hasRetired(members, each));
            List<Chain> outdated = chains.stream().filter(chain -> !stands.test(chain.tip)).toList();
            outdated.forEach(chain -> notes.accept("shard " + certificates.shard + " passes over "
                    + branch(chain, List.of()).describe()
                    + ", since keys in force have signed a log that retires those"));
            chains = outdated.isEmpty() ? chains : chains(stands);
        }
        if (chains.size() < 2) {
            return chains.isEmpty() ? null : chains.getFirst().tip;
        }
        List<Chain> all = chains;
        HistoryChoice.Chosen<Chain> chosen = choice.among("shard " + certificates.shard,
                all.stream().map(chain -> branch(chain, all)).toList());
        notes.accept(chosen.note());
        return chosen.history().tip;
    }

    /**
     * An honest certificate can rest on keys that were retired just after it, and so can a thief's. But no honest one is
     * later than a log that already shows the retirement.
     */
    private static boolean hasRetired(Configuration members, ArchiveCertificate doubted) {
        return doubted.statement().generation() < members.generation() || doubted.seals().stream()
                .anyMatch(seal -> members.member(seal.node()) != null && !members.honours(seal));
    }

    private List<Chain> chains(Predicate<ArchiveCertificate> counted) {
        return Fetch.patiently(() -> gather(counted));
    }

    private List<Chain> gather(Predicate<ArchiveCertificate> counted) {
        long certified = choice.live() == null ? 0 : choice.live().archived().getOrDefault(certificates.shard, 0L);
        Stream<ArchiveCertificate> all = catalog.certificates(certificates.shard, listing.newest())
                .map(this::sound).filter(Objects::nonNull).filter(counted);
        List<Chain> chains = new ArrayList<>();
        (isOneChain ? all.limit(1) : all).forEachOrdered(certificate -> {
            List<Chain> taking = chains.stream().filter(chain -> chain.takes(certificate)).toList();
            if (taking.isEmpty()) {
                taking = List.of(certificates.chain(certificate));
                chains.addAll(taking);
            }
            if (certificate.through() == certified) {
                live.addAll(taking);
            }
        });
        return chains;
    }

    private @Nullable ArchiveCertificate sound(ObjectStore.Item item) {
        return Fetch.unlessDamaged(() -> certificates.read(item), _ -> {});
    }

    private HistoryChoice.Branch<Chain> branch(Chain chain, List<Chain> all) {
        Base base = certificates.soundBase(chain.tip);
        Base.Totals totals = base == null ? Base.Totals.NONE : base.totals();
        LogPosition event = base == null ? null : certificates.lastEvent(base);
        boolean damaged = event == null && (base == null || totals.events() > 0);
        boolean dated = event != null && all.stream().noneMatch(other -> !other.equals(chain) && other.holds(event));
        String summary = dated ? "last event of " + HistoryChoice.time(totals.timeMillis()) : "no event since the fork";
        return new HistoryChoice.Branch<>(chain, chain.tip.statement().end(),
                dated ? totals.timeMillis() : HistoryChoice.UNDATED,
                damaged ? "damaged" : summary + ", " + totals.events() + " in all", !certificates.isInForce(chain.tip),
                live.contains(chain));
    }
}
