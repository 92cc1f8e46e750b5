package dev.hawser.consensus;

import dev.hawser.api.KeyRank;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.Tip;
import dev.hawser.protocol.quorum.Roster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of its log: the positions after the commit, and the rosters in force. Payloads stay in the store,
 * so a long uncommitted tail costs little memory.
 */
public final class Chain {
    /** The roster in force from {@code index} on, and the entry that set it, or null for the founding roster. */
    record Reign(long index, Roster roster, @Nullable Control control, int leader, long leaderKeyFloor) {
        static Reign founding(List<Integer> voters) {
            return new Reign(0, Roster.founding(voters), null, 0, KeyRank.NONE_VALID);
        }

        static Reign of(Entry entry, Control control) {
            int leader = control.proof().ballot().candidate();
            Roster.Member seat = control.roster().member(leader);
            return new Reign(entry.index(), control.roster(), control, leader,
                    seat == null ? KeyRank.NONE_VALID : seat.keyFloor());
        }
    }

    private final int shard;
    private final Host host;
    /** The committed reign, then those of the tail. */
    private final List<Reign> reigns = new ArrayList<>(2);
    private final RecentPositions recent;
    /** Numbers and not positions, since the collector charges for each new object that an old one points to. */
    private long committedIndex;
    private long syncedIndex;
    private long lastIndex;
    private long lastTerm;
    private Reign reign;
    private Reign committedReign;
    private @Nullable Tip tip;
    private int cuts;

    Chain(int shard, Host host, SavedReplica saved) {
        this.shard = shard;
        this.host = host;
        Position last = saved.committed();
        committedIndex = last.index();
        recent = new RecentPositions(last);
        for (List<Position> run : saved.tail()) {
            for (Position position : run) {
                recent.add(position, position.equals(run.getLast()), committedIndex);
                last = position;
            }
        }
        reigns.add(Reign.founding(Objects.requireNonNull(host.membership().voters(shard, 0))));
        saved.controls().forEach(entry -> reigns.add(Reign.of(entry, (Control) entry.body())));
        lastIndex = last.index();
        lastTerm = last.term();
        reign = reigns.getLast();
        committedReign = reigns.getFirst();
        retireReigns();
        syncedIndex = lastIndex;
        tip = saved.tip();
    }

    public Position committed() {
        return recent.get(committedIndex);
    }

    public Position last() {
        return recent.get(lastIndex);
    }

    long committedIndex() {
        return committedIndex;
    }

    long lastIndex() {
        return lastIndex;
    }

    long lastTerm() {
        return lastTerm;
    }

    Position synced() {
        return recent.get(syncedIndex);
    }

    @Nullable
    Tip tip() {
        return tip;
    }

    /** The newest roster, committed or not: the one that quorums are counted in. */
    public Roster roster() {
        return reign.roster;
    }

    public Roster committedRoster() {
        return committedReign().roster;
    }

    Reign reign() {
        return reign;
    }

    Reign committedReign() {
        return committedReign;
    }

    boolean rosterIsCommitted() {
        return reign.index <= committedIndex;
    }

    /** The reign in force after the entry at {@code index}, which is not below the commit. */
    Reign reignAt(long index) {
        if (reign.index <= index) {
            return reign;
        }
        int at = reigns.size() - 1;
        while (reigns.get(at).index > index) {
            at--;
        }
        return reigns.get(at);
    }

    public @Nullable Position position(long index) {
        if (recent.covers(index)) {
            return recent.get(index);
        }
        if (index > lastIndex) {
            return null;
        }
        return index == 0 ? Position.origin(host.membership().cluster(), shard) : host.storedPosition(shard, index);
    }

    public boolean holds(Position position) {
        return recent.covers(position.index()) ? recent.holds(position) : position.equals(position(position.index()));
    }

    /** Whether the log may be cut after this index, which is at most the last. */
    boolean canCutAfter(long index) {
        return index == committedIndex || (index > committedIndex && recent.endsRun(index));
    }

    /** Adds a run in place of any entries from its first index on. */
    void append(Run run) {
        long before = run.first().index() - 1;
        Invariant.check(before <= lastIndex && canCutAfter(before), "a run starts where another ends");
        if (before < lastIndex) {
            cutAfter(before);
        }
        Entry end = run.last();
        for (Entry entry : run.entries()) {
            recent.add(entry.position(), entry.index() == end.index(), oldestNeeded());
        }
        if (end.body() instanceof Control control) {
            reign = Reign.of(end, control);
            reigns.add(reign);
        }
        lastIndex = end.index();
        lastTerm = end.term();
        tip = run.tip();
    }

    /** A majority of others can commit what this replica has yet to sync. */
    private long oldestNeeded() {
        return Math.min(committedIndex, syncedIndex);
    }

    /** How often the log has been cut. */
    int cuts() {
        return cuts;
    }

    /**
     * Notes a sync that began after {@code cutsThen} cuts, and returns whether it counts. After a later cut, the disk
     * may hold the cut and not yet what followed it, even if that is the same run again.
     */
    boolean markSynced(long index, int cutsThen) {
        if (cuts == cutsThen) {
            syncedIndex = index;
        }
        return cuts == cutsThen;
    }

    /** The index before the run that holds an uncommitted entry. */
    public long beforeRunOf(long index) {
        long before = index - 1;
        while (!canCutAfter(before)) {
            before--;
        }
        return before;
    }

    /** The store keeps the lost entries until a run takes their place. */
    void loseAfter(long index, @Nullable Tip newTip) {
        cutAfter(index);
        tip = newTip;
    }

    private void cutAfter(long index) {
        cuts++;
        recent.cutAfter(index);
        reigns.removeIf(dropped -> dropped.index > index);
        reign = reigns.getLast();
        lastIndex = index;
        lastTerm = last().term();
        syncedIndex = Math.min(syncedIndex, index);
    }

    /** Commits every whole run through {@code index}, and returns whether that is news. */
    boolean commit(long index) {
        long end = index;
        while (end > committedIndex && !recent.endsRun(end)) {
            end--;
        }
        if (end <= committedIndex) {
            return false;
        }
        committedIndex = end;
        retireReigns();
        return true;
    }

    private void retireReigns() {
        while (committedReign.index < reign.index && reigns.get(1).index <= committedIndex) {
            reigns.removeFirst();
            committedReign = reigns.getFirst();
        }
    }

    void tick() {
        recent.shrink(oldestNeeded());
    }

    void listParts(List<Object> parts) {
        Collections.addAll(parts, this, reign);
        recent.listParts(parts);
    }
}
