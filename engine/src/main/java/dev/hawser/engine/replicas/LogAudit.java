package dev.hawser.engine.replicas;

import dev.hawser.api.KeyRank;
import dev.hawser.consensus.LogResets;
import dev.hawser.consensus.RaftLog;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Waits;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks a replica's log when the node hears that a key of its shard is retired. The news may be late, and the key's
 * holder may have misled the replica meanwhile. So it answers nobody until keys in force have confirmed its log, which
 * takes one round trip. If a majority of them signs another entry in the place of a committed one, it starts again empty.
 * The same is asked of a replica that a leader cannot bring on, since its history may have forked with no record: in a put-back, or in a recovery by an earlier release.
 * That is no news against it, so it goes on answering meanwhile.
 */
final class LogAudit {
    private static final long PROVEN_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long TIED_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final String TIED = "members of a shard have committed different entries, and no majority confirms either,"
            + " as after a put-back. `hawser node vouch --accept-loss --put-back --from N` keeps node N's";
    /** A claimant that is no node. */
    private static final int LEADERS_COMMIT = 0;

    /** One open question: whether the log was true through {@code last}. */
    private static final class Doubt {
        final LogPosition last;
        final long since;
        final boolean ofRetirement;
        final List<Waits.Wait> requests = new ArrayList<>();
        /** The members whose rival entry, or with this node's own id whose log, is being put to the majority. */
        final Set<Integer> asking = new HashSet<>();
        /** By member, an entry that differs from a committed one. */
        final Map<Integer, LogPosition> rivals = new TreeMap<>();
        /** Those that a leader showed in its own term. Only these are acted on without a majority. */
        final Map<Integer, LogPosition> leadersRivals = new TreeMap<>();
        /** By member that refuses this leader's entries, its commit. After a restart it signs nothing later. */
        final Map<Integer, Long> commits = new TreeMap<>();
        long comparedAt;

        Doubt(LogPosition last, long since, boolean ofRetirement) {
            this.ofRetirement = ofRetirement;
            this.last = last;
            this.since = since;
            comparedAt = since;
        }
    }

    /**
     * The entry that a majority signed against this replica's last log, which it could copy again from a member that shares it.
     * That is forgotten in time, since another recovery may give up that entry too.
     */
    private record Proven(LogPosition position, long until) {}

    private final HostedShard shard;
    private final ShardSet set;
    private final Loop loop;
    private final RaftLog log;
    private final Standstill standstill;
    /** The nodes as they were at the last review, for their key floors. */
    private List<NodeEntry> reviewed;
    /** Trimmed entries that are being looked up in the archive. */
    private final Set<Long> resolving = new HashSet<>();
    private @Nullable Doubt doubt;
    private @Nullable Proven proven;

    LogAudit(HostedShard shard, ShardSet set) {
        this.shard = shard;
        this.set = set;
        loop = set.loop;
        log = shard.replica.log();
        standstill = new Standstill(loop, set.failureDetector);
        reviewed = log.last().index() == 0 ? loop.directory.topology().nodes() : List.of();
    }

    boolean isOpen() {
        return doubt != null;
    }

    boolean barsAnswers() {
        return doubt != null && doubt.ofRetirement;
    }

    /**
     * Call it when a key floor has risen, before the node serves by that copy. Past members count: the node may hear that
     * they have left before it hears of their keys, and a forged log can say that it is past their time.
     */
    void review() {
        Topology topology = loop.directory.topology();
        boolean retired = log.last().index() > 0 && topology.placement(shard.id).generations().stream()
                .flatMap(generation -> generation.voters().stream())
                .anyMatch(node -> node != loop.self() && topology.node(node).keyFloor() > floorKnown(node));
        reviewed = topology.nodes();
        if (retired) {
            open(true);
        }
    }

    private void open(boolean ofRetirement) {
        Doubt opened = new Doubt(log.last(), loop.now(), ofRetirement);
        if (doubt != null) {
            opened.requests.addAll(doubt.requests);
        }
        doubt = opened;
        shard.changed();
        askToConfirm(opened);
    }

    private boolean isRecovered() {
        return shard.replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED;
    }

    /**
     * The replica is led and does not count, is given votes, leads a term that has yet to commit, or is asked by a leader where its log ends. If that
     * goes on and it commits nothing, its log is doubted, once for each commit at which it stays.
     */
    void onWaiting() {
        standstill.seenAt(log.committed().index());
        if (doubt == null && log.last().index() > 0 && standstill.takeIfLong()) {
            open(false);
        }
    }

    /** A floor that the log has committed was known to the replica when it took that entry. */
    private long floorKnown(int node) {
        Configuration.Member seat = log.committedConfiguration().member(node);
        return Math.max(seat == null ? 0 : seat.keyFloor(),
                node <= reviewed.size() ? reviewed.get(node - 1).keyFloor() : KeyRank.of(0, 1));
    }

    /** Runs a request now, unless an audit has just begun: that usually ends sooner than a retry elsewhere would. */
    void afterwards(Runnable request) {
        Doubt open = barsAnswers() ? doubt : null;
        if (open == null || loop.now() - open.since > loop.timeouts.request()) {
            request.run();
        } else {
            open.requests.add(set.waits.until(open.since + loop.timeouts.request(), request, request));
        }
    }

    /** Returns false if the replica has been replaced. */
    boolean tick() {
        Proven signed = proven;
        if (signed != null && loop.now() - signed.until < 0 && log.committed().index() < signed.position.index()) {
            LogPosition mine = log.position(signed.position.index());
            if (mine != null && !mine.equals(signed.position)) {
                replace(shard, signed);
                return false;
            }
        }
        pursue();
        return true;
    }

    private void pursue() {
        Replica replica = shard.replica;
        if (replica.isLed() && (!isRecovered() || (replica.leads() && log.committed().term() < replica.term()))) {
            onWaiting();
        }
        Doubt open = doubt;
        if (open != null && log.committed().index() > open.last.index()) {
            // No retired key had a part in that commit, and its hash covers all before it.
            close(open);
        } else if (open != null && loop.now() - open.comparedAt > loop.timeouts.stragglers()) {
            open.comparedAt = loop.now();
            askToConfirm(open);
            open.rivals.forEach((node, rival) -> ask(open, node, rival, () -> startAgain(open, rival)));
            LogPosition ofLeader = open.leadersRivals.get(replica.leader());
            if (ofLeader != null && !log.history().equals(replica.history())) {
                // The recovery that this replica has entered chose the leader's log, and may have no majority without it.
                loop.later(() -> {
                    if (!shard.isDropped()) {
                        startAgain(open, ofLeader);
                    }
                });
            } else if (ofLeader != null) {
                // The others may have restarted, and be unable to commit or sign anything while they wait for this one.
                LogResets.giveUpSeat(replica);
            }
            if (!open.ofRetirement && loop.now() - open.since > TIED_NANOS
                    && open.rivals.values().stream().anyMatch(rival -> rival.index() <= log.committed().index())) {
                loop.alarm(TIED);
            }
            // Nobody signs a rival that is in an uncommitted tail, so each round goes one entry further back.
            open.rivals.forEach((node, rival) -> {
                if (rival.index() > 1) {
                    open.commits.putIfAbsent(node, rival.index() - 1);
                }
            });
            open.rivals.clear();
            open.leadersRivals.clear();
            open.commits.forEach((node, index) -> set.host.send(node, new Message.RepairRequest(shard.id, index)));
            open.commits.clear();
            // These are answered in any term. They show a member's entry at the commit, or the next if that one is trimmed,
            // or a shorter log.
            for (int node : loop.directory.topology().placement(shard.id).current()) {
                if (node != loop.self()) {
                    set.host.send(node, new Message.RepairRequest(shard.id, log.committed().index()));
                    set.host.send(node, new Message.RepairRequest(shard.id, log.committed().index() + 1));
                    set.host.send(node, new Message.Probe(shard.id, 0));
                    if (!open.ofRetirement) {
                        set.host.send(node, new Message.RepairRequest(shard.id, open.last.index()));
                    }
                }
            }
        }
    }

    private void askToConfirm(Doubt open) {
        // A tail that a later leader has replaced needs no more checking.
        ask(open, loop.self(), log.holds(open.last) ? open.last : log.last(), () -> close(open));
    }

    /**
     * Looks in a member's message for an entry that differs from a committed one. That includes messages which the replica rejects, since
     * its own term or log may be what is wrong. Those only ever lead to a question, which a majority must answer.
     */
    void compare(int from, Message.ForShard message) {
        Doubt open = doubt;
        if (open == null) {
            return;
        }
        switch (message) {
            case Message.Ack ack -> {
                if (isRival(ack.synced())) {
                    noteRival(open, from, ack.synced(), ack.term() == shard.replica.term());
                }
                if (ack.resendAfter() > 0) {
                    open.commits.put(from, ack.resendAfter());
                }
            }
            case Message.RepairResponse response -> response.batch().entries().stream()
                    .filter(entry -> isRival(entry.position()) || followsARival(entry)).findFirst()
                    .ifPresent(entry -> noteRival(open, from, entry.position(), true));
            // A leader that has trimmed these sends them from the archive, and no member answers a request for them.
            case Message.Append append -> compareLink(open, from, append.term(), append.batches().getFirst().first());
            case Message.Copy copy when copy.run().firstIndex() == log.committed().index() + 1 ->
                compareLink(open, from, copy.term(), copy.run().batch().first());
            case Message.CosignRequest request when from == shard.replica.leader()
                    && votesIn(request.body().generation()) ->
                compareWithLeader(open, request.body().position());
            default -> {
            }
        }
    }

    private void compareLink(Doubt open, int from, long term, Entry first) {
        if (followsARival(first)) {
            noteRival(open, from, first.position(), term == shard.replica.term());
        }
    }

    private void noteRival(Doubt open, int from, LogPosition rival, boolean isCurrent) {
        open.rivals.merge(from, rival, LogAudit::earlier);
        if (isCurrent && from == shard.replica.leader()) {
            open.leadersRivals.merge(from, rival, LogAudit::earlier);
        }
    }

    private boolean votesIn(int generation) {
        List<Integer> voters = loop.directory.voters(shard.id, generation);
        return voters != null && voters.contains(loop.self());
    }

    /** A stalled leader gathers proofs of its commits. A majority can sign those while the ends of their logs wait for this one. */
    private void compareWithLeader(Doubt open, LogPosition theirs) {
        if (theirs.index() <= log.committed().index() && isRival(theirs)) {
            ask(open, LEADERS_COMMIT, theirs, () -> startAgain(open, theirs));
        }
    }

    private static LogPosition earlier(LogPosition one, LogPosition other) {
        return one.index() <= other.index() ? one : other;
    }

    private boolean followsARival(Entry theirs) {
        return theirs.index() == log.committed().index() + 1 && !theirs.follows(log.committed());
    }

    /** Past the commit, an entry gives way by itself to a chain that reaches a later term than this log. */
    private boolean isRival(LogPosition theirs) {
        LogPosition mine = log.position(theirs.index());
        if (mine == null) {
            if (set.histories.needsResolving(shard.id, theirs.index()) && resolving.size() < Shards.MAX_MEMBERS
                    && resolving.add(theirs.index())) {
                // The next comparison then has the entry.
                set.histories.resolve(shard.id, theirs.index(), () -> resolving.remove(theirs.index()));
            }
            // A trimmed entry was of no later term than the commit.
            return theirs.index() <= log.committed().index() && theirs.term() > log.committed().term();
        }
        return !mine.equals(theirs) && (theirs.index() <= log.committed().index()
                || (doubt != null && !doubt.ofRetirement && mine.term() >= theirs.term()
                        && log.last().term() >= shard.replica.term()));
    }

    private void ask(Doubt open, int claimant, LogPosition position, Runnable signed) {
        if (open.asking.add(claimant)) {
            shard.replica.askMajority(position, checkpoint -> loop.later(() -> {
                open.asking.remove(claimant);
                if (checkpoint != null && open.equals(doubt) && !shard.isDropped()) {
                    signed.run();
                }
            }));
        }
    }

    private void close(Doubt open) {
        doubt = null;
        loop.mended(TIED);
        shard.changed();
        open.requests.forEach(Waits.Wait::wake);
    }

    private void startAgain(Doubt proved, LogPosition signed) {
        loop.alarm(proved.ofRetirement
                ? "retired keys had misled this node's replica of " + ReplicaDiagnosis.name(shard.id)
                        + ", which it has dropped and copies again. Someone holds those keys, and clients that reached this node"
                        + " before it heard of their retirement may have been told what never happened"
                : "this node had entries that its shards went on without, as after a put-back, so it copies those again");
        if (proved.ofRetirement) {
            new OverruledLogs(set).dropMisled(shard,
                    wrong -> replace(wrong, new Proven(signed, loop.now() + PROVEN_NANOS)));
        } else {
            new OverruledLogs(set).setAside(shard, 0,
                    halted -> replace(halted, new Proven(signed, loop.now() + PROVEN_NANOS)));
        }
    }

    private void replace(HostedShard wrong, Proven signed) {
        loop.mended(TIED);
        set.replaceWithEmpty(wrong);
        HostedShard fresh = set.get(shard.id);
        if (fresh != null) {
            fresh.audit.proven = signed;
        }
    }
}
