package dev.hawser.admin;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The archive and the disks, as the nodes that answered report them.
 *
 * @param location the one that most of those with the current directory name
 * @param shards by id, each as its leader says, if that uses this location
 * @param isWhole whether every shard is among them
 * @param directoryVersion the newest that a node has read back from the archive
 * @param hasDirectory whether that is the cluster's newest
 */
public record ArchiveSummary(@Nullable ArchiveLocation location, int era, Map<Integer, NodeArchive> nodes,
        Map<Integer, NodeArchive.Shard> shards, boolean isWhole, long directoryVersion, boolean hasDirectory) {
    public static ArchiveSummary of(ClusterStatus status) {
        Map<Integer, NodeArchive> nodes = new TreeMap<>();
        Map<Integer, NodeArchive.Shard> shards = new TreeMap<>();
        status.reports().forEach(
                (node, report) -> Optional.ofNullable(report.archive()).ifPresent(archive -> nodes.put(node, archive)));
        Map<Integer, NodeArchive> current = new TreeMap<>(nodes);
        current.keySet().removeIf(node -> Objects.requireNonNull(status.reports().get(node)).directoryVersion() < status
                .directory().version());
        ArchiveLocation location = commonest(current.isEmpty() ? nodes : current, NodeArchive::location);
        Map<Integer, NodeArchive> aware = new TreeMap<>(nodes);
        aware.values().removeIf(archive -> !Objects.equals(archive.location(), location));
        aware.forEach((node, archive) -> archive.shards().stream()
                .filter(replica -> speaksFor(status, node, replica.shard()))
                .forEach(replica -> shards.put(replica.shard(), replica)));
        long directoryVersion = aware.values().stream().mapToLong(NodeArchive::directoryVersion).max().orElse(0);
        return new ArchiveSummary(location, Objects.requireNonNullElse(commonest(nodes, NodeArchive::era), 0), nodes,
                shards, shards.size() == status.shards().size(), directoryVersion,
                directoryVersion >= status.directory().version());
    }

    /** A deposed leader may know of less than there is. */
    private static boolean speaksFor(ClusterStatus status, int node, int shard) {
        return shard != Shards.DIRECTORY && status.topology().hasShard(shard) && status.shard(shard).leader() == node;
    }

    private static <T> @Nullable T commonest(Map<Integer, NodeArchive> nodes, Function<NodeArchive, @Nullable T> part) {
        List<T> said = nodes.values().stream().map(part).filter(Objects::nonNull).toList();
        return said.stream().collect(Collectors.groupingBy(each -> each, Collectors.counting())).entrySet().stream()
                .max(Map.Entry.comparingByValue()).map(Map.Entry::getKey).orElse(null);
    }

    /** The nodes that have yet to hear of the location, and so may archive and trim into the one before. */
    public List<Integer> unaware() {
        return nodes.entrySet().stream().filter(each -> !Objects.equals(each.getValue().location(), location))
                .map(Map.Entry::getKey).toList();
    }

    /** Why some shard is not among them. */
    public String whyNotWhole() {
        return unaware().isEmpty()
                ? "a shard has no leader"
                : Names.nodes(unaware()) + " may still use another archive";
    }

    public long bytes() {
        return shards.values().stream().mapToLong(NodeArchive.Shard::bytes).sum();
    }

    /** The entries that the shards' leaders have trimmed. */
    public long trimmedEntries() {
        return shards.values().stream().mapToLong(NodeArchive.Shard::trimmed).sum();
    }

    public long archivedEntries() {
        return shards.values().stream().mapToLong(NodeArchive.Shard::archived).sum();
    }

    public long waitingBytes() {
        return shards.values().stream().mapToLong(NodeArchive.Shard::waitingBytes).sum();
    }

    /** The age of the oldest event that a restore would lose. */
    public long lagSeconds() {
        return Math.ceilDiv(shards.values().stream().mapToLong(NodeArchive.Shard::waitingMillis).max().orElse(0),
                1000);
    }

    /** Whether no shard has a certificate. */
    public boolean isSurelyEmpty() {
        return isWhole && shards.values().stream().allMatch(shard -> shard.archived() == 0);
    }

    /** The node whose disk would fill first, or null if none is filling. */
    public @Nullable Integer fullest() {
        return nodes.entrySet().stream().filter(each -> each.getValue().daysLeft() != null)
                .min(Comparator.comparing(each -> Objects.requireNonNull(each.getValue().daysLeft())))
                .map(Map.Entry::getKey).orElse(null);
    }
}
