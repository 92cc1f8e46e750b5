package dev.hawser.cli.archive;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.NodeArchive;
import dev.hawser.protocol.archive.ArchiveLocation;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The archive in {@code status} and {@code archive status}. Scripts rely on these names.
 *
 * @param url null if there is no archive
 * @param lagBytes null, as is {@code lagSeconds}, while some shard has no leader to measure it, or only the directory lags
 * @param daysOfDiskLeft on {@code fullestNode}, if nothing more were trimmed; null while no log grows
 */
public record ArchiveLine(@Nullable String url, @Nullable String endpoint, int era, long bytes, @Nullable Long lagBytes,
        @Nullable Long lagSeconds, long archivedEntries, long trimmedEntries, @Nullable Double daysOfDiskLeft,
        @Nullable Integer fullestNode) {
    public static ArchiveLine of(ArchiveSummary archive) {
        ArchiveLocation location = archive.location();
        Integer fullest = archive.fullest();
        // The directory's lag is not measured, and none must mean that a restore would lose nothing.
        boolean known = location == null || (archive.isWhole() && (archive.hasDirectory() || archive.lagSeconds() > 0));
        return new ArchiveLine(location == null ? null : location.url(),
                location == null || !location.isS3() ? null : location.endpoint(), archive.era(), archive.bytes(),
                known ? archive.waitingBytes() : null, known ? archive.lagSeconds() : null, archive.archivedEntries(),
                archive.trimmedEntries(),
                fullest == null ? null : days(Objects.requireNonNull(archive.nodes().get(fullest))), fullest);
    }

    public static @Nullable Double days(NodeArchive node) {
        Double days = node.daysLeft();
        return days == null ? null : Math.round(days * 100) / 100.0;
    }

    public static String text(@Nullable Double days) {
        return days == null
                ? "-"
                : days > 999 ? "over 999" : String.format(Locale.ROOT, days < 10 ? "%.2f" : "%.0f", days);
    }

    private String lag() {
        if (lagSeconds == null || lagBytes == null) {
            return " or more. Its lag is not known: it lacks the directory's newest entries, or some shard has no leader that uses it.";
        }
        return lagSeconds == 0 && lagBytes == 0
                ? ", with no lag."
                : "; it lags by " + lagSeconds + " s and " + Sizes.of(lagBytes) + ".";
    }

    public String text() {
        String disk = fullestNode == null ? "" : text(daysOfDiskLeft) + " days of disk left, on node " + fullestNode;
        if (url == null) {
            return "No archive, so nothing is trimmed or backed up" + (disk.isEmpty() ? "." : ": " + disk + ".");
        }
        return "Archive " + url + " holds " + Sizes.of(bytes)
                + lag()
                + (trimmedEntries == 0
                        ? ""
                        : " Of its entries, "
                                + Math.ceilDiv(100 * trimmedEntries, Math.max(trimmedEntries, archivedEntries))
                                + "% are trimmed.")
                + (disk.isEmpty() ? "" : " If trimming stopped: " + disk + ".");
    }
}
