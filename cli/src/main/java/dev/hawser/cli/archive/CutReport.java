package dev.hawser.cli.archive;

import dev.hawser.admin.Names;
import dev.hawser.cli.support.Table;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.Shards;
import dev.hawser.restore.Cut;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.HistoryChoice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where an archive ends, as {@code archive verify} and {@code cluster restore} print it. Scripts rely on these names. */
public record CutReport(String cluster, int era, long directoryVersion, long directoryTimeMs, int tenants, long events,
        long volumes, long bytes, List<Row> cuts, List<String> problems, List<String> forks,
        boolean directorySignersRetired) {
    /**
     * One shard's cut.
     *
     * @param timeMs of its last archived event
     * @param verifiedBase the digest of its base, if every volume has been checked
     */
    public record Row(int shard, long index, long term, String hash, long events, @Nullable Long timeMs,
            boolean signersRetired, @Nullable String verifiedBase) {
        static Row of(Cut cut, boolean volumesAreChecked) {
            long time = cut.totals().timeMillis();
            return new Row(cut.shard(), cut.end().index(), cut.end().term(), cut.end().hash().toString(),
                    cut.totals().events(), time == 0 ? null : time, cut.signersRetired(),
                    volumesAreChecked && cut.certified() != null ? cut.certified().base().digest().toString() : null);
        }
    }

    public static CutReport of(Survey.Found found, List<String> moreProblems) {
        Directory directory = found.archived().directory();
        List<Cut> cuts = found.cuts();
        List<String> problems = new ArrayList<>(found.damage());
        problems.addAll(found.lacking());
        problems.addAll(moreProblems);
        return new CutReport(directory.cluster().toString(), EraChoice.number(directory.eras().term()),
                directory.version(), directory.audit().isEmpty() ? 0 : directory.audit().getLast().timeMillis(),
                directory.tenantCount(), cuts.stream().mapToLong(cut -> cut.totals().events()).sum(),
                cuts.stream().mapToLong(cut -> cut.totals().volumes()).sum(),
                cuts.stream().mapToLong(cut -> cut.totals().bytes()).sum(),
                cuts.stream().map(cut -> Row.of(cut, found.volumesAreChecked())).toList(),
                problems,
                Stream.concat(Stream.ofNullable(found.archived().fork()),
                        cuts.stream().flatMap(cut -> cut.forks().stream())).toList(),
                found.doubted().contains(Shards.DIRECTORY));
    }

    public String summary() {
        return Names.count(events, "event") + " of " + Names.count(tenants, "tenant") + " in "
                + Names.count(volumes, "volume") + " (" + Sizes.of(bytes) + ")";
    }

    /** Every cut, and what to know of them. */
    public List<String> lines() {
        List<String> lines = new ArrayList<>(Table.of("SHARD LAST-ENTRY EVENTS LAST-EVENT HASH", cuts.stream()
                .map(row -> List.<Object>of(row.shard, row.index, row.events,
                        row.timeMs == null ? "-" : HistoryChoice.time(row.timeMs), row.hash.substring(0, 16)))
                .toList()));
        lines.add("");
        lines.add("The directory ends at version " + directoryVersion + " of era " + era + "; its last order is of "
                + HistoryChoice.time(directoryTimeMs) + ".");
        forks.forEach(fork -> lines.add("Two histories: " + Terminal.printable(fork) + "."));
        List<Integer> doubted = Stream.concat(Stream.of(Shards.DIRECTORY).filter(_ -> directorySignersRetired),
                cuts.stream().filter(Row::signersRetired).map(Row::shard)).toList();
        if (!doubted.isEmpty()) {
            lines.add("Keys that have since been retired signed the end of " + Names.shards(doubted)
                    + ". If those were stolen, compare these cuts with proofs kept elsewhere.");
        }
        return lines;
    }

    /** The first problem, for the line that ends a command. */
    public static String firstOf(List<String> problems) {
        return problems.getFirst() + (problems.size() > 1 ? "; and " + (problems.size() - 1) + " more" : "");
    }
}
