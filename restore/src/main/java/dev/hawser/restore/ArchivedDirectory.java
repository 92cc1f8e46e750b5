package dev.hawser.restore;

import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Outcome;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One history of the directory, as far as one era's catalog proves it, from the cluster's id on.
 *
 * @param listed the greatest version that the catalog named when it was read
 * @param damage why it may end before what the catalog lists, or null
 * @param fork how it was chosen among others, or null if there are none
 * @param others those histories
 */
public record ArchivedDirectory(Catalog catalog, Directory directory, List<Delta> deltas, long listed,
        @Nullable String damage, @Nullable String fork, List<Directory> others) {
    /** The last recovery that it has been through. */
    RecoveryRecord history() {
        return historyAfter(deltas.size());
    }

    private RecoveryRecord historyAfter(int count) {
        return deltas.subList(0, count).reversed().stream().flatMap(delta -> delta.entries().reversed().stream())
                .flatMap(entry -> entry.body() instanceof ControlEntry control
                        ? Stream.of(control.history())
                        : Stream.empty())
                .findFirst().orElse(RecoveryRecord.NONE);
    }

    /** As much of it as a recovery keeps. */
    ArchivedDirectory keptBy(RecoveryRecord recovery) {
        int count = deltas.size();
        while (count > 0 && !isKept(recovery, count)) {
            count--;
        }
        Directory kept = new Directory(directory.genesis());
        deltas.subList(0, count).forEach(kept::apply);
        return new ArchivedDirectory(catalog, kept, deltas.subList(0, count), listed, damage, fork, others);
    }

    private boolean isKept(RecoveryRecord recovery, int count) {
        LogPosition last = deltas.get(count - 1).entries().getLast().position();
        return last.index() <= recovery.from().index() && Recoveries.keeps(recovery, historyAfter(count), last);
    }

    ArchivedDirectory orDamagedBy(@Nullable String problem) {
        return new ArchivedDirectory(catalog, directory, deltas, listed, damage == null ? problem : damage, fork,
                others);
    }

    /** The place that an archive has left looks whole, and lacks all that came after. That counts as damage at its end. */
    public ArchivedDirectory foundAt(ArchiveLocation place) {
        return orDamagedBy(!place.isSamePlaceAs(directory.archive())
                && Fetch.patiently(() -> catalog.endsAtAFarewell(directory))
                        ? "the archive has moved to " + directory.archive() + ", and " + place
                                + " lacks all that was archived or purged since"
                        : null);
    }

    /** Those that only the other histories have. */
    List<Id128> ordersLeft() {
        return others.stream().flatMap(other -> other.audit().stream()).filter(line -> lacks(directory, line))
                .map(Outcome::order).toList();
    }

    /** Below the fifth level, two histories can give one id to different orders. */
    static boolean lacks(Directory directory, Outcome line) {
        Outcome own = directory.outcome(line.order());
        return own == null || !own.summary().equals(line.summary());
    }

    /** Whether its end rests on keys that the operator's own files show as retired, and that it has in force. */
    public boolean signersRetired(Retirements known) {
        return signers().anyMatch(seal -> seal.signer().rank() < known.keyFloor(seal.node())
                && !directory.isRetired(seal.node(), seal.signer().rank()));
    }

    /** Of its last delta. */
    Stream<Seal> signers() {
        return deltas.isEmpty() ? Stream.empty() : deltas.getLast().checkpoint().seals().stream();
    }

    /** Whether a running cluster has added to the catalog's directory since. */
    boolean hasGrown() {
        return Fetch.patiently(catalog::directory).stream().anyMatch(part -> part.last() > listed);
    }

    /** The directory as it was before a forced removal took most of its own members, or else as it is. */
    Directory whileItHadMembers() {
        Directory earlier = directory;
        for (int kept = deltas.size() - 1; !hasMembers(earlier); kept--) {
            earlier = new Directory(directory.genesis());
            deltas.subList(0, kept).forEach(earlier::apply);
        }
        return earlier;
    }

    private static boolean hasMembers(Directory directory) {
        List<Integer> members = directory.topology().placement(Shards.DIRECTORY).current();
        return members.stream().filter(node -> !directory.topology().node(node).removed()).count() >= Shards
                .majority(members.size());
    }
}
