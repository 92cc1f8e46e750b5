package dev.hawser.admin;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How long an event has waited for the slowest of a tenant's positions and groups.
 *
 * @param tenant empty for a caller who may not know
 */
public record PositionLag(String tenant, long seconds) {
    /** Past this, {@code status} gives a note. */
    public static final int NOTABLE_SECONDS = 60;
    private static final int MOST = 5;

    /** The few tenants that are furthest behind, the worst first. */
    public static List<PositionLag> worst(Stream<PositionLag> lags) {
        return lags.collect(Collectors.toMap(PositionLag::tenant, PositionLag::seconds, Math::max)).entrySet().stream()
                .map(each -> new PositionLag(each.getKey(), each.getValue())).filter(lag -> lag.seconds > 0)
                .sorted(Comparator.comparingLong(PositionLag::seconds).reversed().thenComparing(PositionLag::tenant))
                .limit(MOST).toList();
    }

    public static List<PositionLag> of(Collection<NodeStatus> reports) {
        return worst(reports.stream().flatMap(report -> report.lags().stream()));
    }

    /** The cluster is well though a consumer has stopped, so this is a note, which holds up no procedure. */
    static Stream<Finding> findings(Collection<NodeStatus> reports) {
        return of(reports).stream().filter(lag -> lag.seconds >= NOTABLE_SECONDS).map(PositionLag::finding);
    }

    private Finding finding() {
        return new Finding(Finding.Level.NOTE,
                "A position or group" + (tenant.isEmpty() ? "" : " of tenant " + tenant) + " is " + seconds
                        + " s behind.",
                tenant.isEmpty()
                        ? "`hawser status` with an admin's profile names its tenant."
                        : "`hawser position list` names it. Start its readers, or delete it if it is no longer used.");
    }

    void write(WireWriter out) {
        out.string(tenant).number(seconds);
    }

    static PositionLag read(WireReader in) {
        return new PositionLag(in.string(), in.number());
    }
}
