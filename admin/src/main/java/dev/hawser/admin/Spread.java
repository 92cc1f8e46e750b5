package dev.hawser.admin;

import dev.hawser.protocol.ids.LogPosition;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Follows which nodes have shown that they have stored the directory up to an index. */
public final class Spread {
    /** For nodes that are busy, or starting. */
    public static final Duration PATIENCE = Duration.ofSeconds(10);
    /** Only tests change this, to shorten the waits for time to pass. */
    public static volatile int timeDivisor = 1;

    private final AdminClient calls;
    private final long index;
    /** A false copy may be as long as the true one. */
    private final Optional<LogPosition> position;
    private Set<Integer> unheard;

    public Spread(Evidence evidence, Collection<Integer> nodes, long index) {
        calls = evidence.calls;
        this.index = index;
        position = evidence.position(index);
        unheard = new TreeSet<>(nodes);
    }

    /** Starts a wait for something that expires by itself. */
    public static Deadline expiryOf(long millis) {
        return new Deadline(Duration.ofMillis(millis).dividedBy(timeDivisor));
    }

    public Set<Integer> unheard() {
        return unheard;
    }

    /** Asks until those still unheard are {@code fewEnough}, or the time is up. Returns whether they are. */
    public boolean await(Predicate<Set<Integer>> fewEnough, Deadline deadline) throws InterruptedException {
        do {
            Set<Integer> asked = unheard;
            unheard = without(asked, Calls.await(Answers.until(asked, calls.storedMarks(asked, position),
                    marks -> fewEnough.test(without(asked, marks)), Duration.ZERO)).given());
        } while (!fewEnough.test(unheard) && deadline.pause());
        return fewEnough.test(unheard);
    }

    private Set<Integer> without(Set<Integer> asked, Map<Integer, DirectoryMark> marks) {
        return asked.stream().filter(node -> !marks.containsKey(node) || marks.get(node).version() < index)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
