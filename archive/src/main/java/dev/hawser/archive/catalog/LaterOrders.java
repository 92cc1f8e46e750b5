package dev.hawser.archive.catalog;

import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.directory.Protections;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the archived directory has that a node's copy lacks, and that a recovery from that copy must heed.
 *
 * @param protections see {@link Protections#lackedBy}
 * @param nodes those that were added after the copy, and may serve shards
 * @param places where the archive is, in each history that goes on from the copy
 * @param damage why there may be more, or empty
 */
public record LaterOrders(List<Change> protections, List<Integer> nodes, List<ArchiveLocation> places, String damage) {
    public static final LaterOrders NONE = new LaterOrders(List.of(), List.of(), List.of(), "");

    /** Throws {@link StoreException} if the store fails. */
    public static LaterOrders of(Catalog catalog, Directory own) {
        DirectoryTree tree = new DirectoryTree(catalog, own.genesis(), (_, _) -> true);
        List<Directory> archived = tree.branches().stream().map(DirectoryTree.Branch::directory).toList();
        List<Directory> later = archived.stream().filter(each -> Protections.goesOnFrom(own, each)).toList();
        RecoveryRecord history = historyOf(tree.branches(), own);
        // Those of a recovery from an older copy are later too, though they do not go on from this one.
        List<Directory> notGivenUp = tree.branches().stream().filter(branch -> {
            RecoveryRecord theirs = historyOf(List.of(branch), branch.directory());
            return later.contains(branch.directory()) || !(theirs.equals(history) || history.replaces(theirs.id()));
        }).map(DirectoryTree.Branch::directory).toList();
        return new LaterOrders(Protections.lackedBy(own, archived, notGivenUp),
                later.stream().flatMap(each -> each.topology().members().stream()).map(NodeEntry::id)
                        .filter(node -> !own.hasNode(node)).distinct().toList(),
                later.stream().flatMap(each -> Stream.ofNullable(each.archive())).toList(),
                archived.stream().flatMap(each -> Stream.ofNullable(tree.damage(each))).findFirst().orElse(""));
    }

    /** By the last of the branches' control entries that a directory has. */
    private static RecoveryRecord historyOf(List<DirectoryTree.Branch> branches, Directory directory) {
        return branches.stream().flatMap(branch -> branch.deltas().stream()).flatMap(delta -> delta.entries().stream())
                .filter(entry -> entry.body() instanceof ControlEntry
                        && directory.hasApplied(Shards.DIRECTORY, entry.position()))
                .max(Comparator.comparingLong(Entry::index)).map(entry -> ((ControlEntry) entry.body()).history())
                .orElse(RecoveryRecord.NONE);
    }

    public WireWriter write(WireWriter out) {
        return out.list(protections, Change::write).numbers(nodes).list(places, ArchiveLocation::write).string(damage);
    }

    public static LaterOrders read(WireReader in) {
        List<Change> changes = in.list(Integer.MAX_VALUE, Change::read);
        WireReader.require(changes.stream().allMatch(Protections::mayBeKept), "a node asks for another kind of order");
        return new LaterOrders(changes, in.numbers(Integer.MAX_VALUE),
                in.list(Integer.MAX_VALUE, ArchiveLocation::read), in.string());
    }
}
