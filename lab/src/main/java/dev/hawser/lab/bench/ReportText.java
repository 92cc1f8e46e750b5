package dev.hawser.lab.bench;

import dev.hawser.cli.support.Terminal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** A report as people read it. */
final class ReportText {
    private final List<String> lines = new ArrayList<>();

    private ReportText() {}

    static String of(Report report) {
        ReportText text = new ReportText();
        text.totals(report);
        text.latencies(report);
        text.timeline(report.timeline());
        report.wrongExamples().forEach(example -> text.lines.add("WRONG     " + example));
        text.lines.add(report.wrong() > 0
                ? "The run is void: " + report.wrong() + " wrong answers."
                : (report.withinLimit() ? "Within" : "Outside")
                        + " the latency limit (p99 25 ms in every 5 s, p99.9 100 ms"
                        + (report.usageMs().max() > 0 ? "; for usage, p99 100 ms" : "")
                        + (report.groupLagMs().max() > 0 ? "; for the group, 2 s" : "") + "). No wrong answers.");
        return String.join("\n", text.lines);
    }

    private void totals(Report report) {
        Measurement.Run run = report.run();
        lines.add("load      " + Terminal.printable(run.load()));
        lines.add(String.format(Locale.ROOT, "run       %.1f s after %.1f s of warm-up, via %s, seed %d", run.seconds(),
                run.warmupSeconds(), run.via(), run.seed()));
        lines.add(String.format(Locale.ROOT,
                "appends   %,.0f/s: %,d offered, %,d acknowledged, %,d refused%s, %,d unknown",
                report.appendsPerS(), report.offered(), report.acknowledged(), report.refused(),
                codes(report.refusedByCode()), report.unknown()));
        lines.add(String.format(Locale.ROOT, "reads     %,d offered, %,d refused%s", report.reads() + report.scans(),
                report.readsRefused(), codes(report.readsRefusedByCode())));
        lines.add(String.format(Locale.ROOT,
                "cluster   longest shard stall %.1f ms, %s elections, %s hand-overs, %s us of CPU an append",
                report.longestShardStallMs(), Objects.toString(report.elections(), "unknown"),
                Objects.toString(report.handOvers(), "unknown"),
                Objects.toString(report.serverCpuUsPerAppend(), "unknown")));
        lines.add(String.format(Locale.ROOT, "generator %.1f cores, at most %.1f ms late", report.generatorCores(),
                report.generatorLagMs()));
        Audit.Outcome audit = report.audit();
        if (audit != null) {
            lines.add(String.format(Locale.ROOT, "audit     %,d events in %,d streams; %,d streams could not be read",
                    audit.events(), audit.streams(), audit.unread()));
        }
    }

    private void latencies(Report report) {
        lines.add("");
        lines.add("ms              p50       p99     p99.9       max  worst 5 s p99");
        row("append", report.appendMs());
        row("usage", report.usageMs());
        row("read", report.readMs());
        row("group lag", report.groupLagMs());
        row("scan", report.scanMs());
        row("refusal", report.refusalMs());
        lines.add("");
    }

    private void row(String name, Report.Percentiles ms) {
        if (ms.max() > 0) {
            lines.add(String.format(Locale.ROOT, "%-9s %9.2f %9.2f %9.2f %9.2f %14.2f", name, ms.p50(), ms.p99(),
                    ms.p999(), ms.max(), ms.worstWindowP99()));
        }
    }

    private void timeline(List<Report.Second> seconds) {
        if (seconds.isEmpty()) {
            return;
        }
        lines.add("second  appends  missed      p50      p99      max    reads  missed      p50      p99      max");
        for (Report.Second at : seconds) {
            lines.add(String.format(Locale.ROOT, "%6d %8d %7d %8.2f %8.2f %8.2f %8d %7d %8.2f %8.2f %8.2f", at.second(),
                    at.appends(), at.appendsMissed(), at.appendP50Ms(), at.appendP99Ms(), at.appendMaxMs(), at.reads(),
                    at.readsMissed(), at.readP50Ms(), at.readP99Ms(), at.readMaxMs()));
        }
        lines.add("");
    }

    private static String codes(Map<String, Long> counts) {
        return counts.isEmpty() ? "" : " " + counts;
    }
}
