package dev.hawser.admin;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How long an event has waited for the slowest of a tenant's positions and groups.
 *
 * @param tenant empty for a caller who may not know
 * @param isSure false if the event may not be of the position's feed, so that the lag is at most this
 */
public record PositionLag(String tenant, long seconds, boolean isSure) {
    /** Past this, {@code status} gives a note. */
    public static final int NOTABLE_SECONDS = 60;
    private static final int MOST = 5;

    /** The few tenants that are furthest behind, the worst first, and then those that may be. */
    public static List<PositionLag> worst(Stream<PositionLag> lags) {
        List<PositionLag> sorted = lags.filter(lag -> lag.seconds > 0)
                .sorted(Comparator.comparingLong(PositionLag::seconds).reversed().thenComparing(PositionLag::tenant))
                .toList();
        return Stream.of(true, false).flatMap(isSure -> {
            Set<String> seen = new HashSet<>();
            return only(sorted, isSure).stream().filter(lag -> seen.add(lag.tenant)).limit(MOST);
        }).toList();
    }

    static List<PositionLag> only(List<PositionLag> lags, boolean isSure) {
        return lags.stream().filter(lag -> lag.isSure == isSure).toList();
    }

    /** The greatest lag of that kind, or 0. */
    public static long longest(List<PositionLag> lags, boolean isSure) {
        return only(lags, isSure).stream().mapToLong(PositionLag::seconds).max().orElse(0);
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
                "A position or group" + (tenant.isEmpty() ? "" : " of tenant " + tenant)
                        + (isSure ? " is " : " may be up to ") + seconds + " s behind.",
                tenant.isEmpty()
                        ? "`hawser status` with an admin's profile names its tenant."
                        : "`hawser position list` " + (isSure ? "names it" : "tells")
                                + ". Start its readers, or delete it if it is no longer used.");
    }

    void write(WireWriter out) {
        out.string(tenant).number(seconds);
    }

    static PositionLag read(WireReader in, boolean isSure) {
        return new PositionLag(in.string(), in.number(), isSure);
    }
}
