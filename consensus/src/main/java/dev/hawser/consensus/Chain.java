package dev.hawser.consensus;

import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Position;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.Tip;
import dev.hawser.protocol.quorum.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of its log: the positions after the commit, and the rosters in force. Payloads stay in the store,
 * so a long uncommitted tail costs little memory.
 */
public final class Chain {
    private record Link(Position position, boolean endsRun) {}

    /** The roster in force from {@code index} on, and the entry that set it, or null for the founding roster. */
    record Reign(long index, Roster roster, @Nullable Control control) {
        static Reign of(Entry entry, Control control) {
            return new Reign(entry.index(), control.roster(), control);
        }

        int leader() {
            return control == null ? 0 : control.proof().ballot().candidate();
        }
    }

    private final int shard;
    private final Host host;
    /** The committed reign, then those of the tail. */
    private final List<Reign> reigns = new ArrayList<>(2);
    /** Holds the tail from {@code start} on; the links before it are committed and wait to be cleared in bulk. */
    private final ArrayList<Link> links = new ArrayList<>(4);
    private int start;
    private Position committed;
    private Position last;
    private Position synced;
    private Reign reign;
    private @Nullable Tip tip;
    private int truncations;

    Chain(int shard, Host host, SavedReplica saved) {
        this.shard = shard;
        this.host = host;
        committed = saved.committed();
        last = committed;
        for (List<Position> run : saved.tail()) {
            for (Position position : run) {
                links.add(new Link(position, position.equals(run.getLast())));
                last = position;
            }
        }
        reigns.add(new Reign(0, Roster.founding(Objects.requireNonNull(host.membership().voters(shard, 0))), null));
        saved.controls().forEach(entry -> reigns.add(Reign.of(entry, (Control) entry.body())));
        retireReigns();
        reign = reigns.getLast();
        synced = last;
        tip = saved.tip();
    }

    public Position committed() {
        return committed;
    }

    public Position last() {
        return last;
    }

    Position synced() {
        return synced;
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
        return reigns.getFirst();
    }

    boolean rosterIsCommitted() {
        return reigns.size() == 1;
    }

    /** The reign in force after the entry at {@code index}, which is not below the commit. */
    Reign reignAt(long index) {
        int at = reigns.size() - 1;
        while (reigns.get(at).index > index) {
            at--;
        }
        return reigns.get(at);
    }

    public @Nullable Position position(long index) {
        if (index > committed.index()) {
            return index > last.index() ? null : link(index).position;
        }
        if (index == committed.index()) {
            return committed;
        }
        return index == 0 ? Position.origin(host.membership().cluster(), shard) : host.storedPosition(shard, index);
    }

    public boolean holds(Position position) {
        return position.equals(position(position.index()));
    }

    /** Whether the log may be cut after this index, which is at most the last. */
    boolean canCutAfter(long index) {
        return index == committed.index() || (index > committed.index() && link(index).endsRun);
    }

    /** Adds a run in place of any entries from its first index on; {@code whenSynced} runs if it is still there. */
    void append(Run run, Runnable whenSynced) {
        long before = run.first().index() - 1;
        Invariant.check(before <= last.index() && canCutAfter(before), "a run starts where another ends");
        if (before < last.index()) {
            cutAfter(before);
        }
        Entry end = run.last();
        for (Entry entry : run.entries()) {
            links.add(new Link(entry.position(), entry.index() == end.index()));
        }
        if (end.body() instanceof Control control) {
            reign = Reign.of(end, control);
            reigns.add(reign);
        }
        Position position = end.position();
        last = position;
        tip = run.tip();
        host.append(run);
        int truncationsThen = truncations;
        host.afterSync(() -> {
            // After a cut, the disk may hold the cut and not yet what followed it, even if that is this same run.
            if (truncations == truncationsThen) {
                synced = position;
                whenSynced.run();
            }
        });
    }

    private void cutAfter(long index) {
        truncations++;
        links.subList(start + (int) (index - committed.index()), links.size()).clear();
        reigns.removeIf(dropped -> dropped.index > index);
        reign = reigns.getLast();
        if (synced.index() > index) {
            synced = Objects.requireNonNull(position(index));
        }
    }

    /** Commits every whole run through {@code index}, and returns whether that is news. */
    boolean commit(long index) {
        long end = index;
        while (end > committed.index() && !link(end).endsRun) {
            end--;
        }
        if (end <= committed.index()) {
            return false;
        }
        Position position = link(end).position;
        start += (int) (end - committed.index());
        committed = position;
        if (start == links.size()) {
            links.clear();
            start = 0;
        } else if (start > links.size() / 2) {
            links.subList(0, start).clear();
            start = 0;
        }
        retireReigns();
        return true;
    }

    private void retireReigns() {
        while (reigns.size() > 1 && reigns.get(1).index <= committed.index()) {
            reigns.removeFirst();
        }
    }

    private Link link(long index) {
        return links.get(start + (int) (index - committed.index() - 1));
    }
}
