package dev.hawser.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Blocks and their acks for three nodes and two shards, small enough to visit every state. It shares no code with the
 * product. journal/blocks.md says what it leaves out.
 *
 * <p>A log is a string with two characters for each entry: its term, and then {@code b} for a batch, {@code f} for a
 * forged one, or a digit for a configuration, whose bits say which incarnation of each node it seats. A log through an
 * entry stands for that entry's hash. A message, once sent, can be used any number of times, in any order, or never.
 */
final class BlockModel {
    /** The conditions, any of which a search may do without. */
    enum Rule {
        TAKEN, SAME_TERM, NOT_CUT, SYNCED, RECOVERED, SEATED, DECIDED_AT_SENDING, RECEIVER_EXCLUDES, RECEIVER_SAME_TERM, RECEIVER_HOLDS
    }

    /** What a run has a limited number of. All but blocks and restarts happen to shard 0 alone. */
    enum Act {
        BLOCK, ELECTION, RESTART, RESEAT, DAMAGE, FORGERY
    }

    enum Promise {
        /** Replicas commit one log, only what they hold, and only what a majority has synced. */
        SAFE,
        /** Also, a block's ack is sent and counted only when each ack that it stands for would be. */
        FAITHFUL
    }

    /** {@code violation} is null if there is none, and otherwise ends with a shortest trace. */
    record Result(int states, String violation) {}

    /**
     * Which runs to search. Any number of other steps may come between the acts.
     *
     * @param inOrder whether the acts come only in the order given
     * @param ackers the nodes that send block acks and may skip entries; the others ack shard by shard
     */
    record Bounds(List<Act> acts, boolean inOrder, Set<Integer> ackers) {}

    private static final int NODES = 3;
    private static final int SHARDS = 2;

    private record Copy(int term, boolean leads, String log, int synced, int incarnation, boolean recovered) {
        Copy with(String newLog, int newSynced) {
            return new Copy(term, leads, newLog, newSynced, incarnation, recovered);
        }

        Copy in(int newTerm, boolean leading) {
            return new Copy(newTerm, leading, log, synced, incarnation, recovered);
        }
    }

    /** For each shard, the log through the block's entry, or nothing. */
    private record Block(List<String> entries) {}

    private enum Stage {
        WRITTEN, SYNCED, ACKED
    }

    /** The numbers are sets of shards. */
    private record Held(int node, Block block, int taken, int cut, int coveredWhenTaken, Stage stage) {
        Held with(int newCut, Stage newStage) {
            return new Held(node, block, taken, newStage == Stage.ACKED ? 0 : newCut, coveredWhenTaken, newStage);
        }
    }

    /** Of an entry in its own term, from a recovered replica. No other ack counts towards a majority. */
    private record Ack(int node, int shard, String log, int incarnation) {}

    private record BlockAck(int node, Block block, int covered) {}

    /** A sync has covered the write of this entry. Only the checks see this. */
    private record WasSynced(int node, int shard, String log) {}

    private static final class Broken extends RuntimeException {
        Broken(String what) {
            super(what);
        }
    }

    private static final class State {
        Copy[] copies = new Copy[NODES * SHARDS];
        /** Every message so far, and each block that a node holds. */
        Set<Object> facts = new HashSet<>();
        /** The longest log that any replica could have committed. */
        String[] committed = {"", ""};
        List<Act> left;
        State parent;
        String step;

        Copy copy(int node, int shard) {
            return copies[node * SHARDS + shard];
        }

        void set(int node, int shard, Copy copy) {
            copies[node * SHARDS + shard] = copy;
        }

        <T> List<T> all(Class<T> type) {
            List<T> found = new ArrayList<>();
            facts.forEach(fact -> {
                if (type.isInstance(fact)) {
                    found.add(type.cast(fact));
                }
            });
            return found;
        }

        List<Held> heldBy(int node) {
            List<Held> held = all(Held.class);
            held.removeIf(each -> each.node != node);
            return held;
        }

        void replace(Held old, Held changed) {
            facts.remove(old);
            facts.add(changed);
        }

        String trace() {
            return parent == null ? "" : parent.trace() + "; " + step;
        }
    }

    private final Promise promise;
    private final Set<Rule> dropped;
    private final Bounds bounds;
    private final Map<Object, Character> names = new HashMap<>();
    private final Set<String> seen = new HashSet<>();
    private final ArrayDeque<State> frontier = new ArrayDeque<>();

    private BlockModel(Promise promise, Set<Rule> dropped, Bounds bounds) {
        this.bounds = bounds;
        this.promise = promise;
        this.dropped = dropped;
    }

    /** Starts with node 0 leading both shards in term 1, and visits every state, nearest first. */
    static Result search(Promise promise, Set<Rule> dropped, Bounds bounds) {
        BlockModel model = new BlockModel(promise, dropped, bounds);
        State start = new State();
        Arrays.setAll(start.copies, at -> new Copy(1, at < SHARDS, "", 0, 0, true));
        start.left = bounds.acts;
        model.frontier.add(start);
        try {
            while (!model.frontier.isEmpty()) {
                model.expand(model.frontier.remove());
            }
            return new Result(model.seen.size(), null);
        } catch (Broken broken) {
            return new Result(model.seen.size(), broken.getMessage());
        }
    }

    private void expand(State state) {
        for (int node = 0; node < NODES; node++) {
            steadyPath(state, node);
            faults(state, node);
            for (int other = 0; other < NODES; other++) {
                if (other != node) {
                    shardByShard(state, node, other);
                }
            }
        }
    }

    private void steadyPath(State state, int node) {
        if (state.copy(node, 0).leads || state.copy(node, 1).leads) {
            step(state, Act.BLOCK, node, "makes a block", next -> makeBlock(next, node));
        }
        for (Block block : state.all(Block.class)) {
            // Any of its entries may be skipped.
            int fits = shards(shard -> fits(state.copy(node, shard), block.entries.get(shard)));
            for (int some = fits; some > 0; some = bounds.ackers.contains(node) ? (some - 1) & fits : 0) {
                int taken = some;
                step(state, null, node, "takes from a block", next -> take(next, node, block, taken));
            }
        }
        step(state, null, node, "syncs", next -> sync(next, node));
        for (Held held : state.heldBy(node)) {
            if (held.stage == Stage.SYNCED || (held.stage == Stage.WRITTEN && dropped.contains(Rule.SYNCED))) {
                step(state, null, node, "acks a block", next -> sendAck(next, held));
            }
        }
    }

    private void faults(State state, int node) {
        Copy copy = state.copy(node, 0);
        if (copy.incarnation == 0) {
            step(state, Act.RESTART, node, "loses power", next -> restart(next, node, false));
            step(state, Act.RESTART, node, "restarts on an old disk", next -> restart(next, node, true));
            if (!state.committed[0].startsWith(copy.log)) {
                step(state, Act.DAMAGE, node, "gives up a damaged entry", next -> {
                    replaceLog(next, node, before(copy.log));
                    Copy cut = next.copy(node, 0);
                    next.set(node, 0, new Copy(cut.term, false, cut.log, cut.synced, 1, false));
                });
            }
        }
        if (!copy.leads) {
            step(state, Act.FORGERY, node, "takes a retired key's block",
                    next -> take(next, node, new Block(List.of(copy.log + copy.term + "f", "")), 1));
        }
    }

    /** The protocol that blocks abbreviate. It also stands for a block's entries that are expanded. */
    private void shardByShard(State state, int node, int other) {
        Copy own = state.copy(node, 0);
        Copy theirs = state.copy(other, 0);
        if (own.term >= theirs.term && counts(own, node, own.log) && counts(theirs, other, own.log)
                && rank(own.log) >= rank(theirs.log)) {
            step(state, Act.ELECTION, node, "is elected", next -> {
                // Votes wait for a sync.
                sync(next, node);
                sync(next, other);
                next.set(other, 0, next.copy(other, 0).in(own.term + 1, false));
                next.set(node, 0, next.copy(node, 0).in(own.term + 1, true));
                configure(next, node, seats(own.log));
            });
        }
        if (own.leads && seat(own.log, other) < theirs.incarnation) {
            step(state, Act.RESEAT, node, "seats a new incarnation",
                    next -> configure(next, node, seats(own.log) | 1 << other));
        }
        if (theirs.leads && theirs.term >= own.term && !own.log.startsWith(theirs.log)) {
            step(state, null, node, "catches up", next -> {
                next.set(node, 0, own.in(theirs.term, false));
                replaceLog(next, node, theirs.log);
            });
        }
    }

    private void makeBlock(State state, int node) {
        Block block = new Block(IntStream.range(0, SHARDS).mapToObj(shard -> state.copy(node, shard))
                .map(copy -> copy.leads ? copy.log + copy.term + "b" : "").toList());
        state.facts.add(block);
        take(state, node, block, shards(shard -> state.copy(node, shard).leads));
    }

    private static boolean fits(Copy copy, String entry) {
        return !entry.isEmpty() && !copy.leads && term(entry) == copy.term && before(entry).equals(copy.log);
    }

    private void take(State state, int node, Block block, int taken) {
        for (int shard = 0; shard < SHARDS; shard++) {
            if (has(taken, shard)) {
                Copy copy = state.copy(node, shard);
                state.set(node, shard, copy.with(block.entries.get(shard), copy.synced));
            }
        }
        int covered = covered(state, new Held(node, block, taken, 0, 0, Stage.WRITTEN));
        state.facts.add(new Held(node, block, taken, 0, dropped.contains(Rule.DECIDED_AT_SENDING) ? covered : 0,
                bounds.ackers.contains(node) ? Stage.WRITTEN : Stage.ACKED));
    }

    /** The sender's conditions. */
    private int covered(State state, Held held) {
        return shards(shard -> {
            String entry = held.block.entries.get(shard);
            Copy copy = state.copy(held.node, shard);
            if (!has(held.taken, shard)) {
                return !entry.isEmpty() && dropped.contains(Rule.TAKEN);
            }
            return meets(Rule.SAME_TERM, copy.term == term(entry)) && meets(Rule.NOT_CUT, !has(held.cut, shard))
                    && meets(Rule.RECOVERED, copy.recovered)
                    && meets(Rule.SEATED, seat(entry, held.node) == copy.incarnation);
        });
    }

    private void sendAck(State state, Held held) {
        int covered = dropped.contains(Rule.DECIDED_AT_SENDING) ? held.coveredWhenTaken : covered(state, held);
        for (int shard = 0; shard < SHARDS; shard++) {
            String entry = held.block.entries.get(shard);
            Copy copy = state.copy(held.node, shard);
            if (has(covered, shard)) {
                require(promise == Promise.SAFE || (copy.term == term(entry) && counts(copy, held.node, entry)
                        && copy.log.substring(0, copy.synced).startsWith(entry)), "an ack that could not be sent");
            }
        }
        state.replace(held, held.with(held.cut, Stage.ACKED));
        if (covered != 0) {
            state.facts.add(new BlockAck(held.node, held.block, covered));
        }
    }

    /** A probe can draw a replica's own ack at any time, so each sync sends one. */
    private static void sync(State state, int node) {
        for (int shard = 0; shard < SHARDS; shard++) {
            Copy copy = state.copy(node, shard);
            state.set(node, shard, copy.with(copy.log, copy.log.length()));
            for (int end = 2; end <= copy.log.length(); end += 2) {
                state.facts.add(new WasSynced(node, shard, copy.log.substring(0, end)));
                if (term(copy.log.substring(0, end)) == copy.term && copy.recovered) {
                    state.facts.add(new Ack(node, shard, copy.log.substring(0, end), copy.incarnation));
                }
            }
        }
        for (Held held : state.heldBy(node)) {
            if (held.stage == Stage.WRITTEN) {
                state.replace(held, held.with(held.cut, Stage.SYNCED));
                if (has(held.taken, 0)) {
                    state.facts.add(new WasSynced(node, 0, held.block.entries.getFirst()));
                }
            }
        }
    }

    private static void restart(State state, int node, boolean oldDisk) {
        state.heldBy(node).forEach(state.facts::remove);
        for (int shard = 0; shard < SHARDS; shard++) {
            Copy copy = state.copy(node, shard);
            int kept = oldDisk ? 0 : copy.synced;
            state.set(node, shard,
                    new Copy(oldDisk ? 1 : copy.term, false, copy.log.substring(0, kept), kept, 1, false));
        }
    }

    private static void configure(State state, int node, int seats) {
        Copy copy = state.copy(node, 0);
        state.set(node, 0, copy.with(copy.log + copy.term + seats, copy.synced));
    }

    private static void replaceLog(State state, int node, String log) {
        Copy copy = state.copy(node, 0);
        String kept = copy.log;
        while (!log.startsWith(kept)) {
            kept = before(kept);
        }
        state.set(node, 0, copy.with(log, Math.min(copy.synced, kept.length())));
        if (!kept.equals(copy.log)) {
            state.heldBy(node).forEach(held -> state.replace(held, held.with(1, held.stage)));
        }
    }

    /** Commits all that a replica could, were every ack to reach it now. Counting sooner would give no more. */
    private void commit(State state, int node, int shard) {
        Copy copy = state.copy(node, shard);
        int[] matched = new int[NODES];
        for (Ack ack : state.all(Ack.class)) {
            if (ack.shard == shard && term(ack.log) == copy.term && copy.log.startsWith(ack.log)
                    && ack.incarnation == seat(copy.log, ack.node)) {
                matched[ack.node] = Math.max(matched[ack.node], ack.log.length());
            }
        }
        for (BlockAck ack : state.all(BlockAck.class)) {
            if (ack.node != node && counts(state, ack, node, shard)) {
                matched[ack.node] = Math.max(matched[ack.node], ack.block.entries.get(shard).length());
            }
        }
        Arrays.sort(matched);
        require(matched[NODES / 2] <= copy.log.length(), "a commit of what the replica lacks");
        String log = copy.log.substring(0, matched[NODES / 2]);
        if (!state.committed[shard].startsWith(log)) {
            require(log.startsWith(state.committed[shard]), "two logs are committed");
            require(IntStream.range(0, NODES).filter(each -> state.facts.contains(new WasSynced(each, shard, log)))
                    .count() > NODES / 2, "a commit that no majority has synced");
            state.committed[shard] = log;
        }
    }

    /** The receiver's conditions. */
    private boolean counts(State state, BlockAck ack, int node, int shard) {
        Copy copy = state.copy(node, shard);
        String entry = ack.block.entries.get(shard);
        if (state.heldBy(node).stream().noneMatch(held -> held.block.equals(ack.block) && has(held.taken, shard))) {
            return false;
        }
        boolean covered = has(ack.covered, shard);
        boolean sameTerm = copy.term == term(entry);
        boolean holds = copy.log.startsWith(entry);
        boolean counted = meets(Rule.RECEIVER_EXCLUDES, covered) && meets(Rule.RECEIVER_SAME_TERM, sameTerm)
                && meets(Rule.RECEIVER_HOLDS, holds);
        require(promise == Promise.SAFE || !counted || (covered && sameTerm && holds), "an ack that would not count");
        return counted && seat(entry, ack.node) == seat(copy.log, ack.node);
    }

    /** A new incarnation is recovered once it has synced a committed configuration that seats it. */
    private static void recover(State state, int node) {
        Copy copy = state.copy(node, 0);
        String log = copy.log.substring(0, Math.min(copy.synced, state.committed[0].length()));
        if (!copy.recovered && state.committed[0].startsWith(log) && seat(log, node) == copy.incarnation) {
            state.set(node, 0, new Copy(copy.term, copy.leads, copy.log, copy.synced, copy.incarnation, true));
        }
    }

    private void step(State from, Act act, int node, String what, Consumer<State> change) {
        if (act != null && (bounds.inOrder ? from.left.indexOf(act) != 0 : !from.left.contains(act))) {
            return;
        }
        State next = new State();
        next.copies = from.copies.clone();
        next.facts = new HashSet<>(from.facts);
        next.committed = from.committed.clone();
        next.left = new ArrayList<>(from.left);
        next.left.remove(act);
        next.parent = from;
        next.step = node + " " + what;
        try {
            change.accept(next);
            if (!seen.contains(key(next))) {
                IntStream.range(0, NODES * SHARDS).forEach(at -> commit(next, at / SHARDS, at % SHARDS));
                IntStream.range(0, NODES).forEach(each -> recover(next, each));
                if (seen.add(key(next))) {
                    frontier.add(next);
                }
            }
        } catch (Broken broken) {
            throw new Broken(broken.getMessage() + next.trace());
        }
    }

    /** Equal for equal states, and short. */
    private String key(State state) {
        char[] facts = new char[state.facts.size()];
        int at = 0;
        for (Object fact : state.facts) {
            facts[at++] = name(fact);
        }
        Arrays.sort(facts);
        StringBuilder key = new StringBuilder().append(name(state.left)).append(name(List.of(state.committed)));
        Arrays.stream(state.copies).forEach(copy -> key.append(name(copy)));
        return key.append(facts).toString();
    }

    private char name(Object part) {
        require(names.size() < Character.MAX_VALUE, "the model is too large");
        return names.computeIfAbsent(part, _ -> (char) names.size());
    }

    private boolean meets(Rule rule, boolean holds) {
        return holds || dropped.contains(rule);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Broken(otherwise);
        }
    }

    /** Whether a replica is recovered, and the incarnation that this log seats. */
    private static boolean counts(Copy copy, int node, String log) {
        return copy.recovered && seat(log, node) == copy.incarnation;
    }

    private static int seat(String log, int node) {
        return seats(log) >> node & 1;
    }

    private static int seats(String log) {
        for (int at = log.length() - 1; at > 0; at -= 2) {
            if (Character.isDigit(log.charAt(at))) {
                return log.charAt(at) - '0';
            }
        }
        return 0;
    }

    private static int term(String log) {
        return log.isEmpty() ? 1 : log.charAt(log.length() - 2) - '0';
    }

    private static int rank(String log) {
        return 100 * term(log) + log.length();
    }

    private static String before(String log) {
        return log.substring(0, log.length() - 2);
    }

    private static int shards(IntPredicate included) {
        return (included.test(0) ? 1 : 0) | (included.test(1) ? 2 : 0);
    }

    private static boolean has(int shards, int shard) {
        return (shards >> shard & 1) == 1;
    }
}
