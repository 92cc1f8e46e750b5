package dev.hawser.node;

import static dev.hawser.directory.records.Access.PROVISIONER;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.Reply;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.StaleMajorities;
import dev.hawser.directory.topology.Topology;
import dev.hawser.node.operations.Operations;
import dev.hawser.wire.WireWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node that was cut off when it was removed serves on for a while. This times that by one clock, since no two need agree. */
final class RemovalAges {
    /** Its last peers may have heard of the removal later than this node. */
    private static final long OLD_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * StaleMajorities.CUT_OFF_MILLIS);

    private final LongSupplier clock;
    /** By the index of the order. */
    private final NavigableMap<Long, Long> knownSince = new TreeMap<>();
    private @Nullable Topology seen;

    RemovalAges(LongSupplier clock) {
        this.clock = clock;
    }

    void register(Operations operations) {
        operations.registerForAdmins(AdminClient.OLD_REMOVAL,
                (_, _) -> new Reply.Result(new WireWriter().number(newestOld()).toBytes()), PROVISIONER);
    }

    @SuppressWarnings("ReferenceEquality") // A topology is replaced when it changes, and is too large to compare.
    synchronized void review(Topology topology) {
        if (topology != seen) {
            seen = topology;
            topology.nodes().stream().filter(NodeEntry::removed)
                    .forEach(node -> knownSince.putIfAbsent(node.since(), clock.getAsLong()));
        }
    }

    /** The index of the newest removal that is old, or 0. */
    synchronized long newestOld() {
        return knownSince.reversed().entrySet().stream()
                .filter(each -> clock.getAsLong() - each.getValue() >= OLD_NANOS)
                .mapToLong(Map.Entry::getKey).findFirst().orElse(0);
    }
}
