package dev.hawser.directory.topology;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The ids of the orders that changed a cluster's nodes. Unlike an index, an id means the same in every history of the directory.
 *
 * @param departures drains and removals
 * @param givenUp those of either kind that a recovered directory lacked
 */
public record NodeOrders(Set<Id128> admissions, Set<Id128> departures, Set<Id128> givenUp) {
    public static final NodeOrders NONE = new NodeOrders(Set.of(), Set.of(), Set.of());
    private static final Pattern ADMISSION = Pattern.compile("(^|; )add node ");
    private static final Pattern DEPARTURE = Pattern.compile("(^|; )(drain|remove) node ");

    /** A directory keeps only an order's summary, whose words are the same in every release. */
    public static NodeOrders of(Id128 order, String summary) {
        return new NodeOrders(ADMISSION.matcher(summary).find() ? Set.of(order) : Set.of(),
                DEPARTURE.matcher(summary).find() ? Set.of(order) : Set.of(), Set.of());
    }

    public void write(WireWriter out) {
        Stream.of(admissions, departures, givenUp).forEach(ids -> out.list(List.copyOf(ids), Id128::write));
    }

    public static NodeOrders read(WireReader in) {
        return new NodeOrders(readIds(in), readIds(in), readIds(in));
    }

    private static Set<Id128> readIds(WireReader in) {
        return Set.copyOf(in.list(Integer.MAX_VALUE, Id128::read));
    }

    public NodeOrders plus(NodeOrders other) {
        return new NodeOrders(union(admissions, other.admissions), union(departures, other.departures),
                union(givenUp, other.givenUp));
    }

    NodeOrders givingUpAllBut(NodeOrders kept) {
        Set<Id128> held = kept.all();
        return new NodeOrders(admissions, departures,
                union(givenUp, all().stream().filter(order -> !held.contains(order)).collect(Collectors.toSet())));
    }

    boolean gaveUpAnyOf(NodeOrders applied) {
        return !Collections.disjoint(givenUp, applied.all());
    }

    private Set<Id128> all() {
        return union(admissions, departures);
    }

    static <T> Set<T> union(Set<T> some, Set<T> others) {
        return Stream.concat(some.stream(), others.stream()).collect(Collectors.toSet());
    }
}
