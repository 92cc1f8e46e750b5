package dev.hawser.engine.requests;

import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shows that this node's copy of the directory is as new as a call. A member of the directory learns its commit by a quorum
 * read, and any other node asks a peer that is nearer to the leader. One question is in flight, for all the calls and peers
 * that came before it was first sent, and at most one begins in a tick. On the loop.
 */
public final class DirectoryReads {
    /** Those who share a question. */
    private static final class Round {
        final long id;
        final long since;
        final List<Consumer<Boolean>> calls = new ArrayList<>();
        /** The id of each peer's own question. */
        final Map<Integer, Long> peers = new TreeMap<>();

        Round(long id, long since) {
            this.id = id;
            this.since = since;
        }

        void end(boolean current) {
            calls.forEach(call -> call.accept(current));
        }
    }

    private record Answered(Round round, long commit) {}

    private final Loop loop;
    private final Flusher flusher;
    private final ShardSet shards;
    private final ArrayDeque<Answered> awaitingCopy = new ArrayDeque<>();
    private @Nullable Round gathering;
    private @Nullable Round asking;
    private long askAgainAt;
    private boolean begunThisTick;

    public DirectoryReads(ShardSet shards, Flusher flusher) {
        this.shards = shards;
        this.flusher = flusher;
        loop = shards.loop;
        shards.host.confirmDirectoryBy(this::await);
    }

    /** Gives true once the copy has all that was committed before now, or false if that cannot be shown in time. */
    public void await(Consumer<Boolean> current) {
        nextRound().calls.add(current);
        begin();
    }

    public void onRequest(int from, Message.CommitRequest request) {
        nextRound().peers.put(from, request.id());
        begin();
    }

    public void onAnswer(long id, long commit) {
        Round round = asking;
        if (round != null && round.id == id) {
            asking = null;
            round.peers.forEach((peer, its) -> flusher.send(peer, new Message.CommitAnswer(its, commit)));
            awaitingCopy.add(new Answered(round, commit));
            review();
            begin();
        }
    }

    /** Call when the copy has advanced. */
    public void review() {
        while (!awaitingCopy.isEmpty()) {
            Answered first = awaitingCopy.element();
            boolean current = loop.directory.version() >= first.commit;
            if (!current && loop.now() - first.round.since < loop.timeouts.tokenWait()) {
                return;
            }
            awaitingCopy.remove().round.end(current);
        }
    }

    public void tick() {
        review();
        Round round = asking;
        if (round != null) {
            boolean hasWay = ownReplica() != null || shards.failureDetector.nearerToDirectory() != 0;
            if (loop.now() - round.since >= (hasWay ? loop.timeouts.tokenWait() : loop.timeouts.directoryWait())) {
                asking = null;
                round.end(false);
            } else if (loop.now() - askAgainAt >= 0) {
                ask(round.id);
            }
        }
        begunThisTick = false;
        begin();
    }

    private Round nextRound() {
        if (gathering == null) {
            gathering = new Round(Message.Probe.idFrom(loop.platform.random().nextLong()), loop.now());
        }
        return gathering;
    }

    private void begin() {
        if (asking == null && gathering != null && !begunThisTick) {
            begunThisTick = true;
            asking = gathering;
            gathering = null;
            ask(asking.id);
        }
    }

    private void ask(long id) {
        HostedShard replica = ownReplica();
        int nearer = replica == null ? shards.failureDetector.nearerToDirectory() : 0;
        askAgainAt = loop.now() + (replica == null && nearer == 0 ? 0 : loop.timeouts.directoryWait());
        if (replica != null) {
            CompletableFuture<LogPosition> commit = new CompletableFuture<>();
            var _ = commit.thenAccept(position -> loop.later(() -> onAnswer(id, position.index())));
            replica.freshCommit(commit);
        } else if (nearer != 0) {
            flusher.send(nearer, new Message.CommitRequest(id));
        }
    }

    /** Null unless it can make a quorum read. */
    private @Nullable HostedShard ownReplica() {
        HostedShard shard = shards.get(Shards.DIRECTORY);
        return shard != null && shard.isAnswering() && shard.replica.reachesMajority() ? shard : null;
    }
}
