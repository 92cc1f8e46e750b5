package dev.hawser.engine.archive;

import dev.hawser.consensus.DiskSpace;
import dev.hawser.directory.Build;
import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Decides when each of a node's replicas is trimmed, or starts from a base. See {@code docs/internals/archive.md}. */
final class TrimSchedule {
    private static final int SHARDS_A_SECOND = 256;

    private record Asked(HostedShard shard, long certified) {}

    private final ShardSet set;
    private final Loop loop;
    final BaseInstaller installer;
    final ReadBackIndex readBack;
    final BaseOffers offers;
    final EarlierSkips earlierSkips;
    final FillingDisks filling;
    private final LastReadings lastReadings;
    private final ArchiveReserve reserve;
    /** The shards whose unarchived events are as old as what is trimmed. */
    private final BitSet overdue = new BitSet();
    /** By shard, the certificate under which there was last nothing more to trim. */
    private final Map<Integer, Long> trimmedUnder = new HashMap<>();
    private int lookedThrough = Shards.DIRECTORY;
    private boolean looking;
    private long deletions;
    private volatile long mostKept = Long.MAX_VALUE;
    private volatile long ownRoom = FillingDisks.NOT_FILLING;

    TrimSchedule(ShardSet set, Proofs proofs, Publisher publisher, LostObjects lostObjects, Scrubber scrubber,
            Lanes lanes) {
        this.set = set;
        loop = set.loop;
        readBack = new ReadBackIndex(set, lostObjects, lanes.readBacks);
        lastReadings = new LastReadings(proofs, publisher, readBack.shared);
        installer = new BaseInstaller(set, publisher, lostObjects, readBack, lastReadings, lanes);
        earlierSkips = new EarlierSkips(set, readBack);
        offers = new BaseOffers(set, proofs, readBack, earlierSkips, scrubber);
        filling = new FillingDisks(set);
        reserve = new ArchiveReserve(loop, publisher, lanes.reserve);
        set.host.trimWith(offers::offer, earlierSkips::allowMove);
        set.deleteOnlyOn(lastReadings);
        set.repairs.tell(this::onDamage);
    }

    static long certified(HostedShard shard) {
        ArchiveCertificate newest = shard.replica.log().archived();
        return newest == null ? 0 : newest.through();
    }

    private long trimmable(HostedShard shard) {
        ArchiveCertificate newest = readBack.newest(shard);
        return newest == null ? 0 : newest.through();
    }

    /** How much log this node's disk could keep, whatever {@code local-retention} is, as last worked out. */
    long mostKept() {
        return mostKept;
    }

    /** Whether a leader should cut a volume now, whatever its size, to give disk space back. */
    boolean isPressed(HostedShard shard) {
        return overdue.get(shard.id) || isOutOfRoom(shard);
    }

    /** A full member that the majority can do without is no reason to hurry or to wait: it is offered bases instead. */
    boolean isOutOfRoom(HostedShard shard) {
        return loop.store.health() != Store.Health.OK
                || (!fullMembers(shard).isEmpty() && !DiskSpace.allowsCommits(shard.replica));
    }

    private List<Integer> fullMembers(HostedShard shard) {
        return shard.replica.log().configuration().voters().stream().filter(set.host::diskFull).toList();
    }

    /** Whether entries that this node would trim wait to be archived, which is then as urgent as indexing them. */
    boolean isOverdue(int shard) {
        return overdue.get(shard);
    }

    /** Each certificate takes room, so a disk with none to spare first gains what it can from the last. */
    boolean hasRoomForCertificate(HostedShard shard) {
        return loop.store.health() == Store.Health.OK || loop.store.spareBytes() > 0
                || trimmedUnder.getOrDefault(shard.id, -1L) >= certified(shard);
    }

    void eachSecond() {
        readBack.eachSecond();
        lastReadings.eachSecond();
        earlierSkips.eachSecond();
        offers.eachSecond();
        reserve.eachSecond();
        filling.eachSecond(ownRoom);
        if (set.failureDetector.anyDiskFull()) {
            // A full member takes no entries, so it would never hear of the certificates that could empty it.
            set.all().stream().filter(shard -> shard.replica.leads())
                    .forEach(shard -> fullMembers(shard).forEach(node -> offers.offerNewest(shard, node)));
        }
        installer.eachSecond(set.deletions() > deletions);
        deletions = set.deletions();
        if (!looking) {
            List<HostedShard> next = set.all().stream().filter(shard -> shard.id > lookedThrough)
                    .sorted(Comparator.comparingInt(shard -> shard.id)).limit(SHARDS_A_SECOND)
                    .toList();
            lookedThrough = next.size() < SHARDS_A_SECOND ? Shards.DIRECTORY : next.getLast().id;
            looking = true;
            loop.offload(Urgency.ARCHIVE, () -> {
                set.histories.headsBudget.review();
                return next;
            }, shards -> consider(shards, () -> looking = false));
        }
    }

    private void consider(List<HostedShard> shards, Runnable judged) {
        List<Asked> asked = shards.stream().filter(shard -> shard.equals(set.get(shard.id)))
                .map(shard -> new Asked(shard, trimmable(shard)))
                .toList();
        loop.offload(Urgency.ARCHIVE, () -> judge(asked), verdicts -> {
            judged.run();
            verdicts.forEach(this::act);
        });
    }

    private Map<Asked, Retention.Verdict> judge(List<Asked> asked) {
        Map<Asked, Retention.Verdict> verdicts = new LinkedHashMap<>();
        try {
            Retention retention = Retention.of(loop, set.histories.headsBudget);
            mostKept = Retention.mostKept(loop.store.trims());
            ownRoom = Retention.roomIfFilling(loop.store.trims());
            for (Asked each : asked) {
                try {
                    verdicts.put(each, retention.judge(loop.store, each.shard.id, each.certified));
                } catch (DamagedException damage) {
                    set.repairs.found(damage);
                }
            }
        } catch (IOException e) {
            // The store will meet the same fault, and report it.
        }
        return verdicts;
    }

    private void act(Asked asked, Retention.Verdict verdict) {
        overdue.set(asked.shard.id, verdict.overdue());
        if (asked.shard.isDropped()) {
            return;
        }
        if (verdict.wanted() == 0) {
            trimmedUnder.put(asked.shard.id, asked.certified);
            renewBase(asked.shard);
        } else {
            installer.trim(asked.shard, verdict.wanted(), verdict.most());
        }
    }

    /** For the commands that let a node go, which gives up all its logs. No reading counts for that, since none is made just then. */
    KeptLogs kept() {
        if (loop.directory.archive() == null || loop.directory.level() < Build.FOURTH_LEVEL) {
            return KeptLogs.NONE;
        }
        return KeptLogs.of(Stream.concat(set.all().stream(), set.former.all().stream())
                .filter(shard -> shard.id != Shards.DIRECTORY).map(shard -> {
                    long trimmed = loop.store.trims().trimmed(shard.id);
                    return new KeptLogs.Log(shard.id, trimmed, trimmed, certified(shard), shard.committed());
                }));
    }

    /**
     * In an outage a leader has only its own base to offer. Once its signers have left, that takes a checkpoint on its certificate's
     * entry, which the others are sure to have only if it is past the read-back index.
     */
    private void renewBase(HostedShard shard) {
        StoredBase stored = loop.store.trims().base(shard.id);
        if (stored != null && readBack.through(shard) > stored.certificate().through()
                && (!isInForce(stored.certificate()) || readBack.isDueToBeStored(shard))
                && loop.store.health() == Store.Health.OK) {
            installer.trim(shard, stored.trimmed().index());
        }
    }

    private boolean isInForce(ArchiveCertificate certificate) {
        ArchiveStatement statement = certificate.statement();
        return offers.areInForce(statement.shard(), statement.generation(), certificate.seals());
    }

    /** What was true of the last volume says nothing of the next. */
    void onCut(int shard) {
        overdue.clear(shard);
    }

    void onOffer(HostedShard shard, int from, Message.BaseOffer offer) {
        ArchiveCertificate certificate = offer.certificate();
        onOffer(shard, from, certificate, certificate.statement().generation(), certificate.seals());
    }

    void onOffer(HostedShard shard, int from, Message.LinkedBaseOffer offer) {
        onOffer(shard, from, Objects.requireNonNull(((ControlEntry) offer.control().last().body()).archived()),
                offer.checkpoint().body().generation(), offer.checkpoint().seals());
    }

    private void onOffer(HostedShard shard, int from, ArchiveCertificate certificate, int generation,
            List<Seal> proof) {
        if (from == shard.replica.leader() && loop.platform.archive() != null) {
            installer.onOffer(shard, certificate, () -> offers.areInForce(shard.id, generation, proof));
        }
    }

    /** Every peer may have trimmed a damaged entry, so a replica that gets no copy trims it too. */
    private void onDamage(HostedShard shard, long index) {
        Store.Span span = index <= certified(shard) ? loop.store.span(shard.id, index) : null;
        if (span != null) {
            installer.trim(shard, span.last());
        }
    }
}
