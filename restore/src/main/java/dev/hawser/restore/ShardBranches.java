package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
    private final Map<Chain, RecoveryRecord> histories = new HashMap<>();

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

    /**
     * Where the history to follow ends.
     *
     * @param tip null if it has no sound certificate
     * @param hasNamesake as in {@link HistoryChoice.Chosen}
     * @param damage why a later recovery may be hidden, or null
     */
    record End(@Nullable ArchiveCertificate tip, boolean hasNamesake, @Nullable String damage) {}

    /** {@code notes} hears of each history that is passed over. */
    End end(Consumer<String> notes) {
        List<Chain> chains = chains(_ -> true);
        if (!chains.stream().allMatch(chain -> certificates.isInForce(chain.tip))) {
            // A history that was given up may have made the move that the next one made just after its last certificate.
            List<RecoveryRecord> recoveries = chains.stream().map(this::history).filter(certificates::isInForce)
                    .toList();
            List<Configuration> proven = chains(certificates::isInForce).stream()
                    .map(chain -> certificates.soundBase(chain.tip)).filter(Objects::nonNull)
                    .filter(base -> recoveries.stream().noneMatch(later -> later.replaces(base.history().id())))
                    .map(base -> ShardCertificates.control(base).configuration()).toList();
            Predicate<ArchiveCertificate> stands = each -> certificates.isInForce(each)
                    || proven.stream().noneMatch(members -> hasRetired(members, each));
            List<Chain> outdated = chains.stream().filter(chain -> !stands.test(chain.tip)).toList();
            outdated.forEach(chain -> notes.accept("shard " + certificates.shard + " passes over "
                    + branch(chain, List.of()).describe()
                    + ", since keys in force have signed a log that retires those"));
            chains = outdated.isEmpty() ? chains : chains(stands);
        }
        return choose(chains, notes);
    }

    private End choose(List<Chain> chains, Consumer<String> notes) {
        Recoveries recoveries = certificates.recoveries(catalog, chains.stream().map(this::history).toList());
        List<HistoryChoice.Branch<Optional<ArchiveCertificate>>> rivals = new ArrayList<>(recoveries.all()
                .filter(recovery -> !chains.stream()
                        .allMatch(
                                chain -> Recoveries.surelyKeeps(recovery, history(chain), chain.tip.statement().end())))
                .map(recovery -> recoveries.branch(recovery, lastKeptBy(recovery, chains))).toList());
        // An honest record is from before its authority's retirement, so what keys in force have signed shows that it came to nothing.
        if (chains.stream().anyMatch(chain -> certificates.isInForce(chain.tip))) {
            rivals.stream().filter(HistoryChoice.Branch::doubted)
                    .forEach(rival -> notes.accept("shard " + certificates.shard
                            + " passes over " + rival.describe()
                            + ", since keys in force have signed another history"));
            rivals.removeIf(HistoryChoice.Branch::doubted);
        }
        if (chains.size() + rivals.size() < 2) {
            return new End(chains.isEmpty() ? null : chains.getFirst().tip, false, recoveries.damage());
        }
        HistoryChoice.Chosen<Optional<ArchiveCertificate>> chosen = choice.among("shard " + certificates.shard,
                Stream.concat(chains.stream().map(chain -> branch(chain, chains)),
                        rivals.stream())
                        .toList());
        notes.accept(chosen.note());
        return new End(chosen.history().orElse(null), chosen.hasNamesake(), recoveries.damage());
    }

    /** That of its newest base that can be read. */
    private RecoveryRecord history(Chain chain) {
        return histories.computeIfAbsent(chain, _ -> {
            Base tip = certificates.soundBase(chain.tip);
            return tip != null
                    ? tip.history()
                    : Fetch.patiently(
                            () -> soundThrough(chain.tip.through()).filter(certificates.chain(chain.tip)::takes)
                                    .map(certificates::soundBase).filter(Objects::nonNull).map(Base::history)
                                    .findFirst().orElse(RecoveryRecord.NONE));
        });
    }

    private Optional<ArchiveCertificate> lastKeptBy(RecoveryRecord recovery, List<Chain> chains) {
        List<Chain> holding = chains.stream()
                .filter(chain -> recovery.from().index() > 0 && chain.holds(recovery.from())).toList();
        return Fetch.patiently(() -> soundThrough(recovery.from().index()).filter(certificate -> {
            Base base = certificates.soundBase(certificate);
            return base != null && Recoveries.keeps(recovery, base.history(), base.end())
                    && holding.stream().allMatch(chain -> chain.holds(base.end()));
        }).findFirst());
    }

    /** Newest first. */
    private Stream<ArchiveCertificate> soundThrough(long index) {
        return catalog.certificates(certificates.shard, index).map(this::sound).filter(Objects::nonNull);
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
        Stream<ArchiveCertificate> all = soundThrough(listing.newest()).filter(counted);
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

    private HistoryChoice.Branch<Optional<ArchiveCertificate>> branch(Chain chain, List<Chain> all) {
        Base base = certificates.soundBase(chain.tip);
        Base.Totals totals = base == null ? Base.Totals.NONE : base.totals();
        LogPosition event = base == null ? null : certificates.lastEvent(base);
        boolean damaged = event == null && (base == null || totals.events() > 0);
        boolean dated = event != null && all.stream().noneMatch(other -> !other.equals(chain) && other.holds(event));
        String summary = dated ? "last event of " + HistoryChoice.time(totals.timeMillis()) : "no event since the fork";
        return new HistoryChoice.Branch<>(Optional.of(chain.tip), history(chain), chain.tip.statement().end(),
                dated ? totals.timeMillis() : HistoryChoice.UNDATED,
                damaged ? "damaged" : summary + ", " + totals.events() + " in all", !certificates.isInForce(chain.tip),
                live.contains(chain));
    }
}
