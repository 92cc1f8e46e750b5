package dev.hawser.engine;

import dev.hawser.engine.archive.Archiver;
import dev.hawser.engine.directory.DirectorySync;
import dev.hawser.engine.directory.DirectoryWriter;
import dev.hawser.engine.directory.RollCallTree;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.recovery.DirectoryRewind;
import dev.hawser.engine.recovery.HistoryPolls;
import dev.hawser.engine.removals.Approvals;
import dev.hawser.engine.replicas.CatchUp;
import dev.hawser.engine.replicas.Credits;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.engine.requests.DirectoryReads;
import dev.hawser.peer.gate.BadSignatureLimiter;
import dev.hawser.peer.gate.Gate;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Takes peers' frames through the gate, on the thread that brought them, and then to their places on the loop. */
final class Inbound {
    /** A turn of the loop ends only between tasks, so a long frame is split. */
    private static final int MESSAGES_PER_TASK = 32;
    /** Reading a thread's clock is a system call, so only long frames are timed, and only while history is arriving. */
    private static final int TIMED_FRAME_BYTES = 16 << 10;
    private static final long TIMED_NANOS = 2_000_000_000;

    private final Loop loop;
    private final Gate gate;
    private final BadSignatureLimiter limiter;
    private final ShardSet shards;
    private final CatchUp catchUp;
    private final Credits credits;
    private final DirectorySync sync;
    private final DirectoryWriter directoryWriter;
    private final DirectoryReads directoryReads;
    private final Archiver archiver;
    private final RollCallTree rollCalls;
    private final HistoryPolls polls;
    private final DirectoryRewind rewind;
    private final Approvals approvals;
    private final AtomicLong waitingBytes = new AtomicLong();
    private long longestWaitNanos;
    private volatile long timedUntil;

    Inbound(ShardSet shards, Proofs proofs, CatchUp catchUp, Credits credits, DirectorySync sync,
            DirectoryWriter directoryWriter, DirectoryReads directoryReads, Archiver archiver, RollCallTree rollCalls,
            HistoryPolls polls, DirectoryRewind rewind, Approvals approvals) {
        this.approvals = approvals;
        this.polls = polls;
        this.rewind = rewind;
        this.rollCalls = rollCalls;
        this.archiver = archiver;
        this.shards = shards;
        this.catchUp = catchUp;
        this.credits = credits;
        this.sync = sync;
        this.directoryWriter = directoryWriter;
        this.directoryReads = directoryReads;
        loop = shards.loop;
        timedUntil = loop.now();
        limiter = new BadSignatureLimiter(loop.platform::nanos);
        gate = new Gate(loop.self(), loop.directory, proofs, loop.counters.rejections(), limiter);
    }

    void offer(Peer from, ByteBuffer frame) {
        if (limiter.isSpent(from)) {
            loop.counters.add(Counters.Kind.FRAMES_RATIONED, 1);
        } else {
            receive(from, frame);
        }
    }

    void receive(Peer from, ByteBuffer frame) {
        int encodedBytes = frame.remaining();
        boolean mayHoldSlice = encodedBytes >= TIMED_FRAME_BYTES && timedUntil - loop.platform.nanos() > 0;
        long began = mayHoldSlice ? loop.platform.cpuNanos() : 0;
        List<Verified> passed = gate.admit(from, frame);
        long frameNanos = mayHoldSlice ? loop.platform.cpuNanos() - began : 0;
        long arrivedAt = loop.platform.nanos();
        for (int at = 0; at < passed.size(); at += MESSAGES_PER_TASK) {
            List<Verified> some = List.copyOf(passed.subList(at, Math.min(passed.size(), at + MESSAGES_PER_TASK)));
            long bytes = Math.max((long) encodedBytes * some.size() / passed.size(), entryWeight(some));
            long gateNanos = frameNanos * Math.min(bytes, encodedBytes) / encodedBytes;
            waitingBytes.addAndGet(bytes);
            loop.post(() -> take(some, bytes, arrivedAt, gateNanos));
        }
        if (!passed.isEmpty()) {
            loop.interrupt(); // An ack may complete a commit.
        }
    }

    long waitingBytes() {
        return waitingBytes.get();
    }

    /** The longest that a frame has waited for the loop since the last call. */
    long takeLongestWaitNanos() {
        long longest = longestWaitNanos;
        longestWaitNanos = 0;
        return longest;
    }

    private void take(List<Verified> messages, long bytes, long arrivedAt, long gateNanos) {
        longestWaitNanos = Math.max(longestWaitNanos, loop.platform.nanos() - arrivedAt);
        waitingBytes.addAndGet(-bytes);
        for (int i = 0; i < messages.size(); i++) {
            Verified verified = messages.get(i);
            int history = verified.message() instanceof Message.ForShard message ? message.entryWeight() : 0;
            long began = history == 0 ? 0 : loop.platform.cpuNanos();
            dispatch(verified);
            if (history > 0) {
                timedUntil = loop.now() + TIMED_NANOS;
                credits.took(verified.from().node(), gateNanos * history / bytes + loop.platform.cpuNanos() - began,
                        history);
            }
        }
    }

    private static long entryWeight(List<Verified> messages) {
        long weight = 0;
        for (Verified verified : messages) {
            weight += verified.message().entryWeight();
        }
        return weight;
    }

    private void dispatch(Verified verified) {
        Peer from = verified.from();
        // The key may have been retired while the frame waited.
        Rejection rejection = loop.directory.isRetired(from.node(), from.keyRank())
                ? Rejection.RETIRED_KEY
                : route(from.node(), verified);
        if (rejection != null) {
            loop.counters.rejections().count(from.node(), rejection);
            limiter.refused(from, rejection, verified.costSignature());
        }
        loop.runDeferred();
    }

    private @Nullable Rejection route(int from, Verified verified) {
        switch (verified.message()) {
            case Message.AcrossHistories message -> polls.receive(from, message);
            case Message.ForShard message when !polls.admits(message.shard(), verified) -> {
                return Rejection.OTHER_HISTORY;
            }
            case Message.ForRuling message -> {
                return approvals.receive(from, message);
            }
            case Message.ForArchive message -> {
                return archiver.receive(from, message);
            }
            case Message.ForShard message -> {
                return shards.receive(verified, message);
            }
            case Message.Entries entries -> {
                shards.host.blocks().take(verified, entries, this::dispatch);
                gate.recycle(entries.block());
            }
            case Message.BlockAck ack -> shards.host.blocks().onAck(verified, ack);
            case Message.Deltas deltas -> {
                return sync.onDeltas(from, deltas.deltas());
            }
            case Message.SliceEnd end -> credits.onSliceEnd(from, end);
            case Message.Credit credit -> catchUp.onCredit(from, credit.id(), credit.sliceBytes());
            case Message.DiskRoom room -> archiver.onRoom(from, room);
            case Message.StoreTrial trial -> archiver.onTrial(from, trial);
            case Message.Trial trial -> shards.failureDetector.score.onTrial(from, trial);
            case Message.TrialEcho echo -> shards.failureDetector.score.onEcho(from, echo);
            case Message.Pull pull -> sync.onPull(from, pull.after());
            case Message.Report report -> directoryWriter.onReport(from, report);
            case Message.CommitRequest request -> directoryReads.onRequest(from, request);
            case Message.CommitAnswer answer -> directoryReads.onAnswer(answer.id(), answer.commit());
            case Message.RollCall call -> rollCalls.onCall(from, call);
            case Message.RollAnswer answer -> rollCalls.onAnswer(answer);
            case Message.DirectoryHistory shown -> rewind.onShown(from, shown.history(), shown.served());
            case Message.InHistory _ -> throw new IllegalStateException("the gate opens these");
            case Message.Vouched vouched -> shards.host.remember(vouched.vouch());
        }
        return null;
    }
}
