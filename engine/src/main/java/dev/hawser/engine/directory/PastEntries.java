package dev.hawser.engine.directory;

import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the directory's log from this node's stored deltas, a page at a time. From any thread that may wait for the disk. */
public final class PastEntries {
    private static final int PAGE_BYTES = 1 << 20;

    private PastEntries() {}

    /** Consecutive entries that follow the index. None if the next is not stored here, or is damaged. */
    public static List<Entry> after(long index, DirectorySync sync) {
        List<Entry> entries = new ArrayList<>();
        long bytes = 0;
        for (StoredDeltas.Note note : sync.stored().notes.tailMap(index, false).values()) {
            long next = index + entries.size() + 1;
            Delta delta = bytes < PAGE_BYTES && note.first() <= next ? sync.stored().read(note.number()) : null;
            if (delta == null) {
                break;
            }
            delta.entries().stream().filter(entry -> entry.index() >= next).forEach(entries::add);
            bytes += delta.weight();
        }
        return entries;
    }

    /** How many tenants had been created by an index. */
    public static long tenantsThrough(long index, Directory directory, DirectorySync sync) {
        Set<Id128> applied = directory.audit().stream()
                .filter(order -> order.index() <= index && order.refusal() == null)
                .map(Outcome::order).collect(Collectors.toCollection(HashSet::new));
        return Stream.iterate(after(0, sync), page -> !page.isEmpty() && !applied.isEmpty(),
                page -> after(page.getLast().index(), sync))
                .flatMap(List::stream).flatMap(PastEntries::records).flatMap(PastEntries::order)
                .filter(order -> applied.remove(order.id())).flatMap(order -> order.changes().stream())
                .filter(Change.CreateTenant.class::isInstance).count();
    }

    static Stream<DirectoryRecord> records(Entry entry) {
        return entry.body() instanceof EventBatch batch
                ? batch.unsequenced().events().stream()
                        .flatMap(event -> Stream.ofNullable(DirectoryRecord.decode(event.data())))
                : Stream.empty();
    }

    /** The order in a record, if it has one. No signature is checked. */
    static Stream<SignedCommand> order(DirectoryRecord record) {
        try {
            return switch (record) {
                case DirectoryRecord.Ordered order -> Stream.of(WireReader.whole(order.body(), SignedCommand::read));
                case DirectoryRecord.NamedOrder order -> Stream.of(WireReader.whole(order.body(), SignedCommand::read));
                default -> Stream.empty();
            };
        } catch (MalformedException e) {
            return Stream.empty();
        }
    }
}
