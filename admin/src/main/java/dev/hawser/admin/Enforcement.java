package dev.hawser.admin;

import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.StaleMajorities;
import dev.hawser.directory.topology.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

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
        Set<Integer> leaving = latelyRemoved(evidence.calls, topology);
        // One whose keys went with their authority cannot hear, and may not know that either.
        Spread spread = new Spread(evidence, topology.members().stream().map(NodeEntry::id).toList(), index);
        StaleMajorities majorities = StaleMajorities.honouringCredential(topology);
        boolean settles = patient
                && spread.await(unheard -> majorities.among(unheard).isEmpty(), new Deadline(Spread.PATIENCE));
        if (settles) {
            Deadline silenceExpires = Spread.expiryOf(StaleMajorities.CUT_OFF_MILLIS);
            if (!spread.await(Set::isEmpty, new Deadline(BRIEFLY)) || !leaving.isEmpty()) {
                onWait.accept("waiting up to 30 s, after which a node that is cut off serves nothing: "
                        + Names.nodes(union(spread.unheard(), leaving)));
                spread.await(Set::isEmpty, silenceExpires);
                if (!leaving.isEmpty()) {
                    silenceExpires.sleepOut();
                }
            }
        } else if (!patient) {
            spread.await(Set::isEmpty, new Deadline(BRIEFLY));
        }
        Set<Integer> together = majorities.among(spread.unheard());
        return new Enforcement(spread.unheard(), settles ? Set.of() : union(union(spread.unheard(), leaving), together),
                together);
    }

    /** Sentences to follow the news of the order, if it needs any. The nodes could still {@code verb} it. */
    public String caveat(String verb, String participle) {
        if (!together.isEmpty()) {
            return " It may still be " + participle + " by " + Names.nodes(mayIgnore) + ". Of those, "
                    + Names.nodes(together) + " can keep a shard serving without the others, for as long as they are"
                    + " cut off. Start or reconnect them, and run this again. Stop for good any that were removed.";
        }
        if (!mayIgnore.isEmpty()) {
            return " For up to 30 s it may still be " + participle + " by " + Names.nodes(mayIgnore) + ".";
        }
        return unconfirmed.isEmpty()
                ? ""
                : " No answer came from " + Names.nodes(unconfirmed) + ", which can no longer " + verb + " it.";
    }

    /** A node that was cut off when it was removed hears of neither order. A majority must say that this was long ago. */
    private static Set<Integer> latelyRemoved(AdminClient calls, Topology topology) {
        DirectoryQuorum quorum = calls.quorum();
        List<NodeEntry> removed = topology.nodes().stream().filter(NodeEntry::removed).toList();
        if (removed.isEmpty()) {
            return Set.of();
        }
        Answers<Long> answers = Calls.await(Answers.until(quorum.members(), calls::oldRemoval,
                given -> removed.stream().allMatch(node -> isLongGone(node, given, quorum)), Duration.ZERO));
        return removed.stream().filter(node -> !isLongGone(node, answers.given(), quorum)).map(NodeEntry::id)
                .collect(Collectors.toSet());
    }

    /** @param newestOld by member of the directory, the index of the newest removal that it calls old */
    private static boolean isLongGone(NodeEntry node, Map<Integer, Long> newestOld, DirectoryQuorum quorum) {
        List<Integer> agreeing = newestOld.entrySet().stream().filter(answer -> answer.getValue() >= node.since())
                .map(Map.Entry::getKey).toList();
        return quorum.isAmong(agreeing);
    }

    private static Set<Integer> union(Set<Integer> some, Set<Integer> others) {
        Set<Integer> all = new TreeSet<>(some);
        all.addAll(others);
        return all;
    }
}
