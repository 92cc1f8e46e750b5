package dev.hawser.admin;

import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an order did that sends data somewhere or opens access, beside the nodes and credentials that it added. It
 * outlasts the authority that signed it, so {@code keys recover} must undo it or name it.
 *
 * @param index the order's
 * @param node the one concerned, or 0
 * @param subject its address, the archive's, the tenant, or what was ordered
 */
public record Exposure(long index, Kind kind, int node, String subject) {
    public enum Kind {
        MOVED_NODE, RESTORED_NODE, ARCHIVE, UNFREEZE, REMOVAL
    }

    /** Those of the directory's entries up to {@code through}, from where they were asked for. */
    public record Page(long through, List<Exposure> exposures) {
        /** The entries are consecutive, and the directory has applied them. */
        public static Page of(List<Entry> entries, Directory directory) {
            return new Page(entries.getLast().index(), entries.stream()
                    .flatMap(entry -> applied(entry, directory).flatMap(change -> Exposure.of(entry.index(), change)))
                    .toList());
        }

        public void write(WireWriter out) {
            out.number(through).list(exposures, (each, to) -> to.number(each.index).u8(each.kind.ordinal())
                    .number(each.node).string(each.subject));
        }

        static Page read(WireReader in) {
            return new Page(in.number(), in.list(Integer.MAX_VALUE, from -> new Exposure(from.number(),
                    from.choice(List.of(Kind.values())), from.smallNumber(), from.string())));
        }
    }

    /** It has no default, so that whoever adds a kind of change must decide what a thief gains by it. */
    private static Stream<Exposure> of(long index, Change change) {
        return switch (change) {
            case Change.SetAddresses c ->
                c.nodes().stream().map(node -> new Exposure(index, Kind.MOVED_NODE, node.id(), node.peer()));
            case Change.BeginEra c ->
                c.era().nodes().stream().map(node -> new Exposure(index, Kind.RESTORED_NODE, node.id(), node.peer()));
            case Change.SetArchive c -> Stream.of(new Exposure(index, Kind.ARCHIVE, 0, c.location().toString()));
            case Change.SetFrozen c ->
                c.frozen() ? Stream.empty() : Stream.of(new Exposure(index, Kind.UNFREEZE, 0, c.tenant()));
            case Change.SetRetention _,Change.ReleaseHold _,Change.DeleteTenant _,Change.ResumeExpiry _ ->
                Stream.of(new Exposure(index, Kind.REMOVAL, 0, change.summary()));
            // These only keep events.
            case Change.PlaceHold _,Change.ClearRetention _ -> Stream.empty();
            // The directory lists these as grants.
            case Change.IssueCredential _,Change.AddNode _ -> Stream.empty();
            // These end with their authority, and a recovery fails if it is not the newest.
            case Change.IssueKey _,Change.PublishAuthority _ -> Stream.empty();
            // These give shards only to members, which are judged by how they got their addresses.
            case Change.Place _,Change.Recall _,Change.DrainNode _,Change.RestoreNode _,Change.RemoveNode _ ->
                Stream.empty();
            // These let nobody in.
            case Change.PreferLeaders _,Change.EndArchiveMove _ -> Stream.empty();
            case Change.RevokeCredential _,Change.RetireKeys _,Change.RetireAuthorities _ -> Stream.empty();
            case Change.CreateTenant _,Change.SetQuota _,Change.RaiseLevel _ -> Stream.empty();
            case Change.EndOrders _,Change.Premise _,Change.AsOf _,Change.Remark _ -> Stream.empty();
        };
    }

    private static Stream<Change> applied(Entry entry, Directory directory) {
        if (!(entry.body() instanceof EventBatch batch)) {
            return Stream.empty();
        }
        return batch.unsequenced().events().stream().flatMap(event -> order(event.data())).filter(order -> {
            // The log may also hold orders that were refused or ignored, even under the id of one that was not.
            Outcome outcome = directory.outcome(order.id());
            return outcome != null && outcome.index() == entry.index() && outcome.refusal() == null
                    && outcome.summary().equals(order.summary());
        }).flatMap(order -> order.changes().stream());
    }

    private static Stream<SignedCommand> order(byte[] record) {
        try {
            return switch (DirectoryRecord.decode(record)) {
                case DirectoryRecord.Ordered order -> Stream.of(WireReader.whole(order.body(), SignedCommand::read));
                case DirectoryRecord.NamedOrder order -> Stream.of(WireReader.whole(order.body(), SignedCommand::read));
                case null, default -> Stream.empty();
            };
        } catch (MalformedException ignoredByTheDirectory) {
            return Stream.empty();
        }
    }
}
