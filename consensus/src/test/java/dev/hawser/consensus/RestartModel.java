package dev.hawser.consensus;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Searches every order of elections, restarts, vouches and copying in one small shard. A log has only entries that seat
 * incarnations. A bad disk is a second process with an old or empty disk, while the first goes on, which covers a disk that
 * is replaced. Any message may be late or lost, and a replica acks all that it could.
 *
 * <p>The last nodes may be declared lost, truly or not, and may come back. Each takes the place of one bad disk until it has
 * recovered under a new id.
 */
final class RestartModel {
    /** What standing aside and going on without a lost member require. A search can leave any of them out. */
    enum Rule {
        ONLY_IF_NOT_COUNTING, FENCE_DELAYS_RECOVERY, FENCE_LIMITS_VOUCH, FENCE_LIMITS_VOUCHED_VOTE, FENCE_IS_DURABLE, MAJORITY_HOLDS, EVERYONE_ANSWERS, FIRST_ENTRY_ONLY, FENCED_VOTE_IS_EMPTY, LOSS_ENDS_WITH_A_NEW_SEAT
    }

    /** Ways to go on with no operator, which the product does not take. See {@code journal/lost-members.md}. */
    enum Shortcut {
        NONE,
        /** A process that finds the mark of a clean stop on its disk keeps its seat. */
        TRUST_A_CLEAN_STOP,
        /** A leader vacates the last node's seat, and ignores its vouch. Once that is committed, the node is as if lost. */
        EXCLUDE_THE_SILENT
    }

    /**
     * How often each thing may happen.
     *
     * @param blackout whether the search begins just after every member has restarted
     */
    record Bounds(int nodes, boolean blackout, int badDisks, int elections, int restarts, int reseats, int vouches,
            int lost) {}

    /** Besides the verdict: whether any commit rested on a member that stood aside, and whether any did on one's loss. */
    record Result(long states, boolean passedOver, boolean wentWithout, boolean safe) {}

    private static final int EMPTY = 0;
    private static final int UNVERIFIED = 1;
    private static final int VOUCHED = 2;
    private static final int RECOVERED = 3;

    // A state is an array of numbers: what is left of the bounds, and then the processes, ballots and entries.
    private static final int BAD_DISKS = 0;
    private static final int RESTARTS = 1;
    private static final int RESEATS = 2;
    private static final int VOUCHES = 3;
    private static final int BALLOTS = 4;
    private static final int ENTRIES = 5;
    private static final int BAD_NODES = 6;
    /** The set of ids that nodes had used when they were declared lost. */
    private static final int LOST_IDS = 7;
    private static final int HEAD_WORDS = 8;

    // A process. Its id is 0 if it does not exist, and its log is the number of its last entry, or -1.
    private static final int NODE = 0;
    private static final int ID = 1;
    private static final int STATUS = 2;
    private static final int TERM = 3;
    private static final int VOTED = 4;
    private static final int LOG = 5;
    private static final int FENCE = 6;
    private static final int VOUCH_WAITS = 7;
    private static final int LEADS = 8;
    private static final int PROCESS_WORDS = 9;
    private static final int IDS_PER_PROCESS = 4;

    // A ballot has sets of nodes, and an entry has sets of ids. Both end with an id for each node.
    private static final int OF_TERM = 0;
    private static final int PARENT = 1;
    private static final int CANDIDATE = 2;
    private static final int ASIDE = 2;
    private static final int PRESENT = 3;
    private static final int SURE = 4;
    private static final int VOUCHED_ACKS = 5;
    private static final int LOST_DATA = 6;
    private static final int SEATS = 7;
    /** In place of the acks, once they are enough. */
    private static final int COMMITTED = -1;
    /** The set that has only the id of a vacant seat, which records its member's loss. */
    private static final int VACANT = 1;

    private final Bounds bounds;
    private final Set<Rule> rules;
    private final Shortcut shortcut;
    private final int nodes;
    private final int processes;
    private final int everyone;
    private final Deque<int[]> open = new ArrayDeque<>();
    private long[] seen = new long[1 << 16];
    private long states;
    private boolean passedOver;
    private boolean wentWithout;
    private boolean safe = true;

    private RestartModel(Bounds bounds, Set<Rule> rules, Shortcut shortcut) {
        this.bounds = bounds;
        this.shortcut = shortcut;
        this.rules = rules;
        nodes = bounds.nodes;
        processes = nodes + bounds.badDisks;
        everyone = (1 << nodes) - 1;
    }

    static Result search(Bounds bounds, Set<Rule> rules) {
        return search(bounds, rules, Shortcut.NONE);
    }

    static Result search(Bounds bounds, Set<Rule> rules, Shortcut shortcut) {
        RestartModel model = new RestartModel(bounds, rules, shortcut);
        model.reach(model.start());
        while (model.safe && !model.open.isEmpty()) {
            model.expand(model.open.pop());
        }
        return new Result(model.states, model.passedOver, model.wentWithout, model.safe);
    }

    private int process(int number) {
        return HEAD_WORDS + number * PROCESS_WORDS;
    }

    private int ballot(int number) {
        return process(processes) + number * (SEATS + nodes);
    }

    private int entry(int number) {
        return ballot(bounds.elections + number);
    }

    /** Entry 0 is committed and seats everyone. In a blackout the first processes of the bad disks live on. */
    private int[] start() {
        int[] s = new int[entry(1 + bounds.elections + bounds.reseats)];
        s[BAD_DISKS] = bounds.badDisks;
        s[RESTARTS] = bounds.restarts;
        s[RESEATS] = bounds.reseats;
        s[VOUCHES] = bounds.vouches;
        s[ENTRIES] = 1;
        s[entry(0) + PARENT] = -1;
        for (int node = 0; node < nodes; node++) {
            int p = process(node);
            s[p + NODE] = node;
            s[p + ID] = 1 + node * IDS_PER_PROCESS;
            s[p + STATUS] = RECOVERED;
            s[entry(0) + SEATS + node] = s[p + ID];
            if (bounds.blackout && node >= bounds.badDisks) {
                restart(s, p);
            }
        }
        s[process(0) + LEADS] = 1;
        return s;
    }

    private void expand(int[] s) {
        int returned = nodesWith(s, p -> s[p + STATUS] == RECOVERED && (s[LOST_IDS] >> s[p + ID] & 1) == 0)
                & nodesOf(s, s[LOST_IDS]);
        // A copy of a disk may be made at any time, but is started only while the bad disks stay a minority.
        int started = Math.min(processes, nodes + nodes / 2 - bounds.lost + Integer.bitCount(returned));
        for (int number = 0; number < started; number++) {
            int p = process(number);
            if (s[p + ID] != 0) {
                disturb(s, p);
                lose(s, p);
                elect(s, p);
                follow(s, p);
            }
        }
    }

    private void disturb(int[] s, int p) {
        int node = s[p + NODE];
        if (s[RESTARTS] > 0) {
            int[] t = spend(s, RESTARTS);
            restart(t, p);
            reach(t);
        }
        // By symmetry the first nodes are the bad ones.
        if (s[BAD_DISKS] > 0 && node < bounds.badDisks && (s[BAD_NODES] >> node & 1) == 0) {
            for (boolean empty : new boolean[]{false, true}) {
                int[] t = spend(s, BAD_DISKS);
                int twin = process(nodes + node);
                System.arraycopy(empty ? new int[]{node, 0, EMPTY, 0, 0, -1, 0, 0, 0} : s, empty ? 0 : p, t, twin,
                        PROCESS_WORDS);
                t[BAD_NODES] |= 1 << node;
                t[twin + ID] = (nodes + node) * IDS_PER_PROCESS;
                startOver(t, twin);
                if (shortcut == Shortcut.TRUST_A_CLEAN_STOP && !empty) {
                    t[p + LEADS] = 0;
                    System.arraycopy(t, p, t, twin, PROCESS_WORDS);
                }
                reach(t);
            }
        }
        if (s[VOUCHES] > 0 && s[p + STATUS] == UNVERIFIED && s[p + VOUCH_WAITS] == 0 && node >= bounds.badDisks
                && node < nodes - bounds.lost) {
            int[] t = spend(s, VOUCHES);
            t[p + VOUCH_WAITS] = 1;
            reach(t);
        }
    }

    private void lose(int[] s, int p) {
        int node = s[p + NODE];
        if (node >= nodes - bounds.lost && (nodesOf(s, s[LOST_IDS]) >> node & 1) == 0) {
            int[] mistaken = s.clone();
            mistaken[LOST_IDS] |= (2 << s[p + ID]) - (2 << (node * IDS_PER_PROCESS));
            int[] emptied = mistaken.clone();
            System.arraycopy(new int[]{node, s[p + ID], EMPTY, 0, 0, -1, 0, 0, 0}, 0, emptied, p, PROCESS_WORDS);
            startOver(emptied, p);
            reach(mistaken);
            reach(emptied);
        }
        int gone = shortcut == Shortcut.EXCLUDE_THE_SILENT ? (1 << (nodes - 1)) & ~(1 << node) : lostFor(s, p);
        int unrecorded = s[p + LEADS] == 1 && s[RESEATS] > 0 ? gone & ~seated(s, s[p + LOG], VACANT) : 0;
        if (unrecorded != 0) {
            int[] t = spend(s, RESEATS);
            vacate(t, append(t, p, s[p + LOG]), unrecorded);
            take(t, p, t[ENTRIES] - 1);
            reach(t);
        }
    }

    /** The members that a process may go on without. Unlike in the product, every process has the operator's word and never forgets it. */
    private int lostFor(int[] s, int p) {
        return ~(1 << s[p + NODE]) & (rules.contains(Rule.LOSS_ENDS_WITH_A_NEW_SEAT)
                ? seated(s, s[p + LOG], s[LOST_IDS]) | lostOnRecord(s, s[p + LOG], s[ENTRIES])
                : nodesOf(s, s[LOST_IDS]));
    }

    /** An exclusion counts only if one of the entries before {@code limit} has committed it. */
    private int lostOnRecord(int[] s, int e, int limit) {
        for (int at = e; seated(s, at, VACANT) != 0; at = s[entry(at) + PARENT]) {
            if (shortcut != Shortcut.EXCLUDE_THE_SILENT || (at < limit && isCommitted(s, at))) {
                return seated(s, e, VACANT);
            }
        }
        return 0;
    }

    private int excluded(int[] s, int e) {
        return shortcut == Shortcut.EXCLUDE_THE_SILENT ? seated(s, e, VACANT) : 0;
    }

    private void vacate(int[] s, int e, int lost) {
        for (int node = 0; node < nodes; node++) {
            s[e + SEATS + node] = (lost >> node & 1) == 1 ? 0 : s[e + SEATS + node];
        }
    }

    private static int[] spend(int[] s, int bound) {
        int[] t = s.clone();
        t[bound]--;
        return t;
    }

    private void restart(int[] s, int p) {
        s[p + FENCE] = rules.contains(Rule.FENCE_IS_DURABLE) ? s[p + FENCE] : 0;
        startOver(s, p);
    }

    /** A process that has used up its ids stays down. */
    private void startOver(int[] s, int p) {
        int last = ((p - HEAD_WORDS) / PROCESS_WORDS + 1) * IDS_PER_PROCESS;
        s[p + ID] = s[p + ID] == last ? 0 : s[p + ID] + 1;
        s[p + STATUS] = Math.min(s[p + STATUS], UNVERIFIED);
        s[p + VOUCH_WAITS] = 0;
        s[p + LEADS] = 0;
    }

    private void elect(int[] s, int p) {
        if (s[BALLOTS] < bounds.elections && s[p + LOG] >= 0) {
            int[] t = s.clone();
            int b = ballot(t[BALLOTS]++);
            t[b + OF_TERM] = s[p + TERM] + 1;
            t[b + PARENT] = s[p + LOG];
            t[b + CANDIDATE] = s[p + ID];
            vote(t, p, b);
            reach(t);
        }
        for (int number = 0; number < s[BALLOTS]; number++) {
            int b = ballot(number);
            if (s[b + CANDIDATE] != 0
                    && (s[p + TERM] < s[b + OF_TERM] || (s[p + TERM] == s[b + OF_TERM] && s[p + VOTED] == 0))
                    && isAtLeast(s, s[b + PARENT], s[p + LOG])) {
                int[] t = s.clone();
                vote(t, p, b);
                reach(t);
            }
            if (s[b + CANDIDATE] == s[p + ID] && s[p + TERM] == s[b + OF_TERM]) {
                win(s, p, b);
            }
        }
    }

    private void vote(int[] s, int p, int b) {
        adopt(s, p, s[b + OF_TERM]);
        s[p + VOTED] = 1;
        int node = s[p + NODE];
        boolean vouched = s[p + VOUCH_WAITS] == 1
                && (termOf(s, s[b + PARENT]) >= s[p + FENCE] || !rules.contains(Rule.FENCE_LIMITS_VOUCHED_VOTE));
        boolean empty = s[p + STATUS] == EMPTY
                || (termOf(s, s[b + PARENT]) < s[p + FENCE] && rules.contains(Rule.FENCED_VOTE_IS_EMPTY));
        s[b + PRESENT] |= 1 << node;
        s[b + SURE] = (s[b + SURE] & ~(1 << node)) | (vouched || counts(s, p, s[b + PARENT]) ? 1 << node : 0);
        s[b + LOST_DATA] = (s[b + LOST_DATA] & ~(1 << node)) | (empty ? 1 << node : 0);
        s[b + SEATS + node] = s[p + ID];
    }

    private void win(int[] s, int p, int b) {
        int lost = lostFor(s, p) & ~s[b + PRESENT];
        boolean all = (s[b + PRESENT] | lost) == everyone;
        int electing = isMajority(s[b + SURE])
                ? s[b + SURE]
                : all && isMajority(s[b + PRESENT] & ~s[b + LOST_DATA]) ? s[b + PRESENT] : 0;
        if (electing != 0) {
            int[] t = s.clone();
            int e = append(t, p, s[b + PARENT]);
            for (int node = 0; node < nodes; node++) {
                if ((electing >> node & 1) == 1) {
                    t[e + SEATS + node] = s[b + SEATS + node];
                }
            }
            vacate(t, e, lost);
            t[p + LEADS] = 1;
            Arrays.fill(t, b, b + SEATS + nodes, 0);
            take(t, p, t[ENTRIES] - 1);
            reach(t);
        }
    }

    private int append(int[] s, int p, int parent) {
        int e = entry(s[ENTRIES]++);
        s[e + OF_TERM] = s[p + TERM];
        s[e + PARENT] = parent;
        System.arraycopy(s, entry(parent) + SEATS, s, e + SEATS, nodes);
        return e;
    }

    private void follow(int[] s, int p) {
        int node = s[p + NODE];
        int log = s[p + LOG];
        for (int last = 0; last < s[ENTRIES]; last++) {
            int term = termOf(s, last);
            if (term < s[p + TERM] || (term == s[p + TERM] && s[p + LEADS] == 1)) {
                continue;
            }
            for (int sent = last; sent >= 0 && !holds(s, log, sent); sent = s[entry(sent) + PARENT]) {
                if (holds(s, sent, log) || termOf(s, sent) > termOf(s, log)) {
                    int[] t = s.clone();
                    adopt(t, p, term);
                    take(t, p, sent);
                    reach(t);
                }
            }
            if (isFirst(s, last) && termOf(s, log) < term
                    && (s[p + STATUS] <= UNVERIFIED || !rules.contains(Rule.ONLY_IF_NOT_COUNTING))) {
                int[] t = s.clone();
                adopt(t, p, term);
                t[p + FENCE] = term;
                t[entry(last) + ASIDE] |= 1 << s[p + ID];
                t[entry(last) + LOST_DATA] |= s[p + STATUS] == EMPTY ? 1 << s[p + ID] : 0;
                reach(t);
            }
        }
        for (int number = 0; number < processes && s[RESEATS] > 0; number++) {
            int leader = process(number);
            if (s[leader + LEADS] == 1 && s[leader + TERM] == s[p + TERM] && s[leader + LOG] == log
                    && s[p + STATUS] != RECOVERED && s[leader + NODE] != node && !seats(s, log, p)) {
                int[] t = spend(s, RESEATS);
                t[append(t, leader, log) + SEATS + node] = s[p + ID];
                take(t, leader, t[ENTRIES] - 1);
                reach(t);
            }
        }
        for (int e = log; e >= 0 && s[p + STATUS] != RECOVERED; e = s[entry(e) + PARENT]) {
            if (seats(s, e, p) && isCommitted(s, e)
                    && (termOf(s, e) >= s[p + FENCE] || !rules.contains(Rule.FENCE_DELAYS_RECOVERY))) {
                int[] t = s.clone();
                t[p + STATUS] = RECOVERED;
                t[p + VOUCH_WAITS] = 0;
                reach(t);
            }
        }
    }

    private void adopt(int[] s, int p, int term) {
        if (term > s[p + TERM]) {
            s[p + TERM] = term;
            s[p + VOTED] = 0;
            s[p + LEADS] = 0;
        }
    }

    /** A process that loses its seat starts over. */
    private void take(int[] s, int p, int last) {
        boolean unseated = false;
        for (int e = last; e > 0 && !holds(s, s[p + LOG], e); e = s[entry(e) + PARENT]) {
            unseated |= seats(s, s[entry(e) + PARENT], p) && !seats(s, e, p);
        }
        s[p + LOG] = last;
        if (unseated) {
            startOver(s, p);
        }
    }

    /** Does what follows by itself, then checks the state and keeps it if it is new. */
    private void reach(int[] s) {
        for (int number = 0; number < processes; number++) {
            int p = process(number);
            if (s[p + VOUCH_WAITS] == 1
                    && (termOf(s, s[p + LOG]) >= s[p + FENCE] || !rules.contains(Rule.FENCE_LIMITS_VOUCH))) {
                s[p + VOUCH_WAITS] = 0;
                s[p + STATUS] = VOUCHED;
            }
            int id = 1 << s[p + ID];
            for (int e = s[p + LOG]; id > 1 && e > 0 && termOf(s, e) == s[p + TERM]; e = s[entry(e) + PARENT]) {
                s[entry(e) + PRESENT] |= id;
                s[entry(e) + SURE] |= s[p + STATUS] == RECOVERED ? id : 0;
                s[entry(e) + VOUCHED_ACKS] |= s[p + STATUS] == VOUCHED ? id : 0;
                s[entry(e) + LOST_DATA] |= s[p + STATUS] == EMPTY ? id : 0;
            }
        }
        forgetWhatCannotMatter(s);
        if (isNew(s)) {
            for (int e = 1; e < s[ENTRIES]; e++) {
                safe &= !isCommitted(s, e) || (isKept(s, e) && isRead(s, e));
            }
            open.push(s);
        }
    }

    private void forgetWhatCannotMatter(int[] s) {
        for (int e = 1; e < s[ENTRIES]; e++) {
            int at = entry(e);
            if (isCommitted(s, e)) {
                Arrays.fill(s, at + PRESENT, at + SEATS, COMMITTED);
                s[at + ASIDE] = rules.contains(Rule.FIRST_ENTRY_ONLY) ? 0 : s[at + ASIDE];
            }
        }
        int voting = s[BALLOTS] < bounds.elections ? 1 : 0;
        for (int number = 0; number < s[BALLOTS]; number++) {
            int b = ballot(number);
            if (nodesWith(s, p -> s[p + ID] == s[b + CANDIDATE] && s[p + TERM] == s[b + OF_TERM]) == 0) {
                Arrays.fill(s, b, b + SEATS + nodes, 0);
            }
            voting |= s[b + CANDIDATE];
        }
        for (int number = 0; number < processes; number++) {
            int p = process(number);
            s[p + FENCE] = termOf(s, s[p + LOG]) >= s[p + FENCE] && s[p + STATUS] == RECOVERED ? 0 : s[p + FENCE];
            s[p + VOTED] = voting == 0 ? 0 : s[p + VOTED];
            s[p + LEADS] = s[RESEATS] == 0 ? 0 : s[p + LEADS];
        }
    }

    /** A replica counts acks by its newest configuration, which may be any from this entry on in its term. */
    private boolean isCommitted(int[] s, int e) {
        int at = entry(e);
        if (s[at + PRESENT] == COMMITTED) {
            return true;
        }
        for (int newest = e; e > 0 && newest < s[ENTRIES]; newest++) {
            if (termOf(s, newest) != termOf(s, e) || !holds(s, newest, e)) {
                continue;
            }
            int first = e;
            while (!rules.contains(Rule.FIRST_ENTRY_ONLY) && s[entry(first) + PARENT] > 0 && !isFirst(s, first)) {
                first = s[entry(first) + PARENT];
            }
            int held = seated(s, newest, s[at + PRESENT]);
            int aside = seated(s, newest, s[entry(first) + ASIDE]);
            int lost = lostOnRecord(s, newest, e);
            boolean fewLostData = isMajority(~(seated(s, newest, s[at + LOST_DATA]) | lost));
            if (isMajority(seated(s, newest, s[at + SURE]) | (nodesOf(s, s[at + VOUCHED_ACKS]) & ~excluded(s, newest)))
                    || (held == everyone && fewLostData)) {
                return true;
            }
            boolean all = (held | aside | lost) == everyone || (aside != 0 && !rules.contains(Rule.EVERYONE_ANSWERS));
            if (fewLostData && all && (isMajority(held) || !rules.contains(Rule.MAJORITY_HOLDS))) {
                passedOver |= aside != 0;
                wentWithout |= lost != 0;
                return true;
            }
        }
        return e == 0;
    }

    /** No other commit, and no entry of a later term, is on another branch. */
    private boolean isKept(int[] s, int e) {
        for (int other = 1; other < s[ENTRIES]; other++) {
            if (!holds(s, other, e) && !holds(s, e, other)
                    && (termOf(s, other) > termOf(s, e) || isCommitted(s, other))) {
                return false;
            }
        }
        return true;
    }

    /** No replica that answers could prove a read fresh without this entry. */
    private boolean isRead(int[] s, int e) {
        for (int number = 0; number < processes; number++) {
            int log = s[process(number) + LOG];
            if (s[process(number) + STATUS] == RECOVERED && !holds(s, log, e)
                    && isMajority(nodesWith(s, p -> counts(s, p, log) && holds(s, log, s[p + LOG])))) {
                return false;
            }
        }
        return true;
    }

    private int nodesWith(int[] s, IntPredicate process) {
        int found = 0;
        for (int number = 0; number < processes; number++) {
            found |= s[process(number) + ID] != 0 && process.test(process(number)) ? 1 << s[process(number) + NODE] : 0;
        }
        return found;
    }

    private int nodesOf(int[] s, int ids) {
        int found = 0;
        for (int rest = ids; rest != 0; rest &= rest - 1) {
            found |= 1 << s[process((Integer.numberOfTrailingZeros(rest) - 1) / IDS_PER_PROCESS) + NODE];
        }
        return found;
    }

    private int seated(int[] s, int configuration, int ids) {
        int found = 0;
        for (int node = 0; node < nodes; node++) {
            found |= (ids >> s[entry(configuration) + SEATS + node] & 1) << node;
        }
        return found;
    }

    private boolean counts(int[] s, int p, int configuration) {
        return (s[p + STATUS] == VOUCHED && (excluded(s, configuration) >> s[p + NODE] & 1) == 0)
                || (s[p + STATUS] == RECOVERED && seats(s, configuration, p));
    }

    private boolean seats(int[] s, int e, int p) {
        return e >= 0 && s[entry(e) + SEATS + s[p + NODE]] == s[p + ID];
    }

    private boolean isMajority(int set) {
        return 2 * Integer.bitCount(set & everyone) > nodes;
    }

    private int termOf(int[] s, int e) {
        return e < 0 ? 0 : s[entry(e) + OF_TERM];
    }

    private boolean isFirst(int[] s, int e) {
        return termOf(s, e) > termOf(s, s[entry(e) + PARENT]);
    }

    private boolean holds(int[] s, int log, int e) {
        int at = log;
        while (at > e) {
            at = s[entry(at) + PARENT];
        }
        return at == e;
    }

    private boolean isAtLeast(int[] s, int log, int other) {
        return termOf(s, log) > termOf(s, other) || (termOf(s, log) == termOf(s, other) && log >= other);
    }

    /** States are remembered by 64-bit fingerprints, in a table with open addressing. */
    private boolean isNew(int[] s) {
        long print = 0;
        for (int word : s) {
            print = (print ^ word) * 0x9E3779B97F4A7C15L + 1;
            print ^= print >>> 29;
        }
        if (!add(seen, print == 0 ? 1 : print)) {
            return false;
        }
        if (++states > seen.length / 4 * 3L) {
            long[] larger = new long[2 * seen.length];
            Arrays.stream(seen).filter(each -> each != 0).forEach(each -> add(larger, each));
            seen = larger;
        }
        return true;
    }

    private static boolean add(long[] table, long print) {
        int at = (int) (print >>> 33) & (table.length - 1);
        while (table[at] != 0 && table[at] != print) {
            at = (at + 1) & (table.length - 1);
        }
        boolean added = table[at] == 0;
        table[at] = print;
        return added;
    }
}
