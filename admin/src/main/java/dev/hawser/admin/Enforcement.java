package dev.hawser.admin;

import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.StaleMajorities;
import dev.hawser.directory.topology.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * How far an order has come that takes a right away, such as a revocation or a freeze.
 *
 * @param unconfirmed the nodes that have not shown that they have it. One that stays so for long enough has stopped
 *     serving, and is not in {@code mayIgnore}.
 * @param mayIgnore those that may still act as if it had not been given
 * @param together those of them that can keep a shard serving by themselves, and so do not stop
 */
public record Enforcement(Set<Integer> unconfirmed, Set<Integer> mayIgnore, Set<Integer> together) {
    private static final Duration BRIEFLY = Duration.ofSeconds(2);

    /** Whether the order holds at every node. */
    public boolean isComplete() {
        return mayIgnore.isEmpty();
    }

    /** With {@code patient}, waits until no node can ignore the order. {@code onWait} is told of a long wait. */
    static Enforcement await(Evidence evidence, long index, boolean patient, Consumer<String> onWait)
            throws InterruptedException {
        Topology topology = evidence.directory().topology();
        Map<Integer, Long> leaving = latelyRemoved(evidence, topology);
        Deadline removalsExpire = Spread.expiryOf(leaving.values().stream().max(Long::compare).orElse(0L));
        Spread spread = new Spread(evidence, topology, index, Set.of());
        StaleMajorities majorities = StaleMajorities.honouringCredential(topology);
        boolean settles = patient
                && spread.await(unheard -> majorities.among(unheard).isEmpty(), new Deadline(Spread.PATIENCE));
        if (settles) {
            Deadline silenceExpires = Spread.expiryOf(StaleMajorities.CUT_OFF_MILLIS);
            if (!spread.await(Set::isEmpty, new Deadline(BRIEFLY)) || !leaving.isEmpty()) {
                onWait.accept("waiting up to 30 s, after which a node that is cut off serves nothing: "
                        + Names.nodes(union(spread.unheard(), leaving.keySet())));
                spread.await(Set::isEmpty, silenceExpires);
                removalsExpire.sleepOut();
            }
        } else if (!patient) {
            spread.await(Set::isEmpty, new Deadline(BRIEFLY));
        }
        return new Enforcement(spread.unheard(), settles ? Set.of() : union(spread.unheard(), leaving.keySet()),
                majorities.among(spread.unheard()));
    }

    /** Sentences to follow the news of the order, if it needs any. The nodes could still {@code verb} it. */
    public String caveat(String verb, String participle) {
        if (!together.isEmpty()) {
            return " It may still be " + participle + " by " + Names.nodes(mayIgnore) + ". Of those, "
                    + Names.nodes(together) + " can keep a shard serving without the others, for as long as they are"
                    + " cut off. Start, reconnect or remove them, and run this again.";
        }
        if (!mayIgnore.isEmpty()) {
            return " For up to 30 s it may still be " + participle + " by " + Names.nodes(mayIgnore) + ".";
        }
        return unconfirmed.isEmpty()
                ? ""
                : " No answer came from " + Names.nodes(unconfirmed) + ", which can no longer " + verb + " it.";
    }

    /** A node that was cut off when it was removed hears of neither order. Gives the milliseconds that each has left. */
    private static Map<Integer, Long> latelyRemoved(Evidence evidence, Topology topology) {
        Map<Integer, Long> left = new TreeMap<>();
        List<NodeEntry> removed = topology.nodes().stream().filter(NodeEntry::removed).toList();
        List<Outcome> orders = removed.isEmpty() ? List.of() : evidence.list(AdminClient::removals, () -> {});
        long now = System.currentTimeMillis();
        for (Outcome order : orders) {
            // An order's time is when it was signed, and it may have been offered for a while before it committed.
            long millis = StaleMajorities.CUT_OFF_MILLIS
                    - Math.max(0, now - order.timeMillis() - Evidence.ORDER_PATIENCE.toMillis());
            if (millis > 0) {
                removed.stream().filter(node -> node.since() == order.index())
                        .forEach(node -> left.put(node.id(), millis));
            }
        }
        return left;
    }

    private static Set<Integer> union(Set<Integer> some, Set<Integer> others) {
        Set<Integer> all = new TreeSet<>(some);
        all.addAll(others);
        return all;
    }
}
