package dev.hawser.consensus;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Searches every order of recoveries, lost disks, disks that turn up again, restarts, vouches and statements of loss in one small shard. Histories
 * exchange nothing, so it takes from {@link RestartModel} what happens inside one: a quorum commits on the newest log that it has.
 * The command may die after any founder.
 */
final class RecoveryModel {
    /** What a change of history requires. A search can leave any of them out. */
    enum Rule {
        HISTORIES_ARE_APART, A_MAJORITY_IS_HALTED, ONLY_THE_CHOSEN_LOG_STANDS, THE_OTHER_IS_SERVED_BY_A_MAJORITY, THE_OTHER_HAS_COMMITTED, THE_OTHER_NAMES_THIS_ONE, NO_MAJORITY_HOLDS_THIS_ONE, A_RESTART_ENDS_A_STATEMENT, A_MAJORITY_WAS_TOLD
    }

    /** How often each thing may happen. A disk that is lost or put back uses up one of {@code disks}. The first {@code lost} nodes are declared lost at the start, wrongly. */
    record Bounds(int nodes, int recoveries, int disks, int commits, int restarts, int lost) {}

    /** {@code rejoined} is whether any replica set a log aside for another history. */
    record Result(long states, boolean rejoined, boolean safe) {}

    private enum Status {
        EMPTY, UNVERIFIED, VOUCHED, RECOVERED
    }

    /** A disk is {@code bad} from when it is lost or put back until it has caught up. Its replica may have been {@code told} which nodes are lost. */
    private record Disk(int history, int log, Status status, boolean bad, boolean told) {
        Disk(int history, int log, Status status, boolean bad) {
            this(history, log, status, bad, false);
        }

        Disk asBad() {
            return new Disk(history, log, status, true, told);
        }
    }

    /** Every entry is committed, so a higher number is a later commit. Entry 0 is the empty log. */
    private record Entry(int parent, int history) {}

    /** {@code replaces} is a set of histories, and {@code after} the last commit when it was signed. */
    private record History(int from, int replaces, int after) {}

    /** {@code broken} is whether a majority of the disks have been bad since the last commit, which ends the promise. */
    private record State(List<Disk> disks, List<Disk> shelf, List<Entry> entries, List<History> histories,
            int diskFaults, int restarts, boolean broken) {
        State with(List<Disk> changed) {
            return new State(changed, shelf, entries, histories, diskFaults, restarts, broken);
        }

        int lastCommit() {
            return entries.size() - 1;
        }

        boolean holds(int log, int entry) {
            return log == entry || (log > entry && holds(entries.get(log).parent, entry));
        }

        boolean replaces(int later, int earlier) {
            return has(histories.get(later).replaces, earlier);
        }

        int nodes(Predicate<Disk> wanted) {
            return IntStream.range(0, disks.size()).filter(node -> wanted.test(disks.get(node))).map(node -> 1 << node)
                    .sum();
        }

        Stream<Disk> of(int nodes) {
            return IntStream.range(0, disks.size()).filter(node -> has(nodes, node)).mapToObj(disks::get);
        }
    }

    private static final Disk BLANK = new Disk(0, 0, Status.EMPTY, true);

    private final Bounds bounds;
    private final Set<Rule> rules;
    private final int everyone;
    private final int declared;
    private final Set<String> seen = new HashSet<>();
    private final Deque<State> open = new ArrayDeque<>();
    private boolean rejoined;
    private boolean safe = true;

    private RecoveryModel(Bounds bounds, Set<Rule> rules) {
        this.bounds = bounds;
        this.rules = rules;
        everyone = (1 << bounds.nodes) - 1;
        declared = (1 << bounds.lost) - 1;
    }

    /** At the start every node has the first entry, and a copy of its disk on the shelf. */
    static Result search(Bounds bounds, Set<Rule> rules) {
        RecoveryModel model = new RecoveryModel(bounds, rules);
        model.reach(new State(
                IntStream.range(0, bounds.nodes)
                        .mapToObj(node -> new Disk(0, 1, Status.RECOVERED, node < bounds.lost,
                                bounds.lost > 0 && node >= bounds.lost))
                        .toList(),
                Collections.nCopies(bounds.nodes, new Disk(0, 1, Status.UNVERIFIED, true)),
                List.of(new Entry(0, 0), new Entry(0, 0)), List.of(new History(0, 0, 0)), 0, 0, false));
        while (model.safe && !model.open.isEmpty()) {
            model.expand(model.open.remove());
        }
        return new Result(model.seen.size(), model.rejoined, model.safe);
    }

    private void expand(State s) {
        for (int node = 0; node < bounds.nodes; node++) {
            disturb(s, node);
            for (int history = 0; history < s.histories.size(); history++) {
                join(s, node, history);
            }
        }
        for (int nodes = 1; nodes <= everyone; nodes++) {
            commit(s, nodes);
            recover(s, nodes);
        }
    }

    private Disk restarted(Disk disk) {
        return new Disk(disk.history, disk.log, disk.status == Status.EMPTY ? disk.status : Status.UNVERIFIED, disk.bad,
                disk.told && !rules.contains(Rule.A_RESTART_ENDS_A_STATEMENT));
    }

    /** A disk that is taken out goes on the shelf, and may turn up later. */
    private void disturb(State s, int node) {
        Disk disk = restarted(s.disks.get(node));
        if (s.restarts < bounds.restarts) {
            reach(new State(changed(s.disks, 1 << node, _ -> disk), s.shelf, s.entries, s.histories, s.diskFaults,
                    s.restarts + 1, s.broken));
        }
        for (Disk other : s.diskFaults < bounds.disks ? List.of(BLANK, s.shelf.get(node)) : List.<Disk>of()) {
            List<Disk> disks = changed(s.disks, 1 << node, _ -> other);
            reach(new State(disks,
                    changed(s.shelf, 1 << node, _ -> disk.asBad()),
                    s.entries, s.histories, s.diskFaults + 1, s.restarts,
                    s.broken || isMajority(s.with(disks).nodes(Disk::bad))));
        }
    }

    /** An operator may vouch at any time for a disk that is not bad. */
    private void commit(State s, int nodes) {
        Disk leader = s.of(nodes).max(Comparator.comparingInt(Disk::log)).orElseThrow();
        History history = s.histories.get(leader.history);
        int counting = s.nodes(disk -> disk.status.compareTo(disk.bad ? Status.VOUCHED : Status.UNVERIFIED) >= 0);
        boolean quorum = isMajority(nodes & counting)
                || (nodes == everyone && isMajority(s.nodes(disk -> disk.status != Status.EMPTY)));
        int intact = nodes & s.nodes(disk -> disk.status != Status.EMPTY);
        int told = intact & s.nodes(Disk::told);
        boolean goesWithout = nodes == (everyone & ~declared) && isMajority(intact) && told != 0
                && !breaks(Rule.A_MAJORITY_WAS_TOLD, isMajority(told));
        if (s.lastCommit() > bounds.commits || !(quorum || goesWithout)
                || breaks(Rule.HISTORIES_ARE_APART, s.of(nodes).allMatch(disk -> disk.history == leader.history))
                || breaks(Rule.ONLY_THE_CHOSEN_LOG_STANDS, s.holds(leader.log, history.from))) {
            return;
        }
        // Only a recovery that was signed after a commit may give it up, and none gives up what it chose.
        boolean opens = s.entries.stream().noneMatch(entry -> entry.history == leader.history);
        safe &= s.holds(leader.log, history.from)
                && (s.broken || s.holds(leader.log, s.lastCommit()) || (opens && history.after == s.lastCommit()));
        // However many disks are bad, no statement from before a recovery helps to undo it.
        safe &= quorum || !s.replaces(s.entries.getLast().history, leader.history);
        // If a put-back has revived a replaced history, the disks of its successor are the ones that are out of place.
        List<Disk> others = changed(s.disks, s.nodes(disk -> s.broken && s.replaces(disk.history, leader.history)),
                Disk::asBad);
        reach(new State(
                changed(others, nodes,
                        disk -> new Disk(leader.history, s.entries.size(), Status.RECOVERED, false,
                                disk.told && (nodes & declared) == 0)),
                s.shelf, plus(s.entries, new Entry(leader.log, leader.history)), s.histories, s.diskFaults, s.restarts,
                false));
    }

    /** The operator may choose any log in reach. */
    private void recover(State s, int halted) {
        if (s.histories.size() > bounds.recoveries || breaks(Rule.A_MAJORITY_IS_HALTED, isMajority(halted))) {
            return;
        }
        int id = s.histories.size();
        int known = s.of(halted).mapToInt(disk -> 1 << disk.history | s.histories.get(disk.history).replaces)
                .reduce(1, (a, b) -> a | b);
        List<Disk> stopped = changed(s.disks, halted, this::restarted);
        s.of(halted).map(Disk::log).distinct().forEach(from -> {
            for (int handed = halted; handed > 0; handed = (handed - 1) & halted) {
                State next = new State(
                        changed(stopped, handed,
                                disk -> new Disk(id, s.holds(from, disk.log) ? disk.log : 0, Status.VOUCHED, disk.bad)),
                        s.shelf, s.entries, plus(s.histories, new History(from, known, s.lastCommit())), s.diskFaults,
                        s.restarts, s.broken);
                // The archive now says that the old history has ended.
                safe &= !isMajority(next.nodes(disk -> disk.status == Status.RECOVERED));
                reach(next);
            }
        });
    }

    private void join(State s, int node, int other) {
        Disk mine = s.disks.get(node);
        if (mine.history == other || s.nodes(disk -> disk.history == other) == 0) {
            return;
        }
        int serving = s.nodes(disk -> disk.history == other && disk.status == Status.RECOVERED);
        boolean named = s.replaces(other, mine.history);
        boolean over = !breaks(Rule.THE_OTHER_NAMES_THIS_ONE, named)
                && !breaks(Rule.THE_OTHER_HAS_COMMITTED, s.nodes(disk -> s.entries.get(disk.log).history == other) != 0
                        || isMajority(s.nodes(disk -> disk.history == other && disk.status != Status.EMPTY)))
                && !breaks(Rule.NO_MAJORITY_HOLDS_THIS_ONE,
                        !isMajority(s.nodes(disk -> disk.history == mine.history && disk.status != Status.EMPTY)));
        if ((serving != 0 && !breaks(Rule.THE_OTHER_IS_SERVED_BY_A_MAJORITY, isMajority(serving))) || over
                || (named && mine.log == 0 && mine.status == Status.EMPTY)) {
            boolean kept = s.holds(s.histories.get(other).from, mine.log);
            boolean lost = !named || mine.status == Status.EMPTY;
            rejoined |= !kept;
            safe &= kept || s.broken || mine.log != s.lastCommit() || s.histories.get(other).after == s.lastCommit();
            reach(s.with(changed(s.disks, 1 << node,
                    _ -> new Disk(other, kept ? mine.log : 0, lost ? Status.EMPTY : Status.UNVERIFIED, mine.bad))));
        }
    }

    private boolean breaks(Rule rule, boolean met) {
        return !met && rules.contains(rule);
    }

    /** Nodes differ only in being declared lost, so their order does not matter. Nor does the shelf, once no more disks may change. */
    private void reach(State s) {
        StringBuilder key = new StringBuilder().append(s.diskFaults).append(s.restarts).append(s.broken ? 1 : 0);
        IntStream.range(0, bounds.nodes)
                .mapToObj(node -> (declared >> node & 1) + key(s.disks.get(node))
                        + (s.diskFaults < bounds.disks ? key(s.shelf.get(node)) : ""))
                .sorted().forEach(key::append);
        s.entries.forEach(entry -> key.append(entry.parent).append(entry.history));
        s.histories.forEach(
                history -> key.append('/').append(history.from).append(history.after).append(history.replaces));
        if (seen.add(key.toString())) {
            open.add(s);
        }
    }

    private static String key(Disk disk) {
        return "" + disk.history + disk.log + disk.status.name().charAt(0) + (disk.bad ? 1 : 0)
                + (disk.told ? "t" : "");
    }

    private boolean isMajority(int nodes) {
        return 2 * Integer.bitCount(nodes) > bounds.nodes;
    }

    private static boolean has(int set, int member) {
        return (set >> member & 1) == 1;
    }

    private static List<Disk> changed(List<Disk> disks, int nodes, UnaryOperator<Disk> change) {
        return IntStream.range(0, disks.size())
                .mapToObj(node -> has(nodes, node) ? change.apply(disks.get(node)) : disks.get(node)).toList();
    }

    private static <T> List<T> plus(List<T> list, T item) {
        return Stream.concat(list.stream(), Stream.of(item)).toList();
    }
}
