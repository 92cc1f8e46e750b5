package dev.hawser.engine.removals;

import dev.hawser.api.EraseOrder;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.consensus.RaftLog;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.RulingEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a majority's seals on a ruling at a shard's leader, and then proposes it. It answers other leaders' requests too.
 * journal/removals.md has the reasons. On the loop.
 */
public final class Approvals {
    private static final Reply.Failure NOT_APPROVED = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "a majority of the shard did not approve in time; they need the directory, and clocks that agree");

    private record Subject(int shard, Ruling ruling) {}

    private final ShardSet shards;
    private final Loop loop;
    private final Approver approver;
    private final Map<Subject, Round> rounds = new HashMap<>();

    /** {@code directoryReads} tells its argument whether this node's directory has all that was committed before the call. */
    public Approvals(ShardSet shards, Stopwatches stopwatches, Consumer<Consumer<Boolean>> directoryReads) {
        this.shards = shards;
        loop = shards.loop;
        approver = new Approver(shards, stopwatches, directoryReads);
    }

    /** Ends with one of the two callbacks. The ruling is proposed in this term or not at all, and may yet fail to commit. */
    public void propose(HostedShard shard, Ruling ruling, @Nullable EraseOrder order, Consumer<LogPosition> proposed,
            Consumer<Reply.Failure> refused) {
        Round round = new Round(shard, ruling, order, proposed, refused);
        if (rounds.putIfAbsent(round.subject, round) == null) {
            round.ask();
        } else {
            refused.accept(NOT_APPROVED);
        }
    }

    public @Nullable Rejection receive(int from, Message.ForRuling message) {
        HostedShard shard = shards.get(message.shard());
        Round round = rounds.get(new Subject(message.shard(), message.ruling()));
        if (shard == null) {
            return Rejection.MISROUTED;
        } else if (message instanceof Message.ApprovalRequest request && from == shard.replica.leader()) {
            approver.consider(shard, request, seal -> shards.host.send(from,
                    new Message.Approval(shard.id, request.term(), request.control(), request.ruling(), seal)),
                    _ -> {});
        } else if (message instanceof Message.Approval approval && round != null) {
            round.count(approval, approval.seal());
        }
        return null;
    }

    private final class Round {
        final Subject subject;
        private final HostedShard shard;
        private final @Nullable EraseOrder order;
        private final Consumer<LogPosition> proposed;
        private final Consumer<Reply.Failure> refused;
        private final long term;
        private final long deadline = loop.now() + loop.timeouts.request();
        private final Map<Integer, Seal> seals = new TreeMap<>();
        private long control;
        private Reply.Failure setback = NOT_APPROVED;
        private boolean over;

        Round(HostedShard shard, Ruling ruling, @Nullable EraseOrder order, Consumer<LogPosition> proposed,
                Consumer<Reply.Failure> refused) {
            this.shard = shard;
            this.order = order;
            this.proposed = proposed;
            this.refused = refused;
            subject = new Subject(shard.id, ruling);
            term = shard.replica.term();
        }

        /** Asks the voters that have yet to approve, again and again. */
        void ask() {
            if (over || !leads() || loop.now() - deadline >= 0) {
                refuse(setback);
                return;
            }
            RaftLog log = shard.replica.log();
            if (control != log.committedControlIndex()) {
                control = log.committedControlIndex();
                seals.clear();
            }
            Message.ApprovalRequest request = new Message.ApprovalRequest(shard.id, term, control, subject.ruling,
                    order);
            if (!seals.containsKey(loop.self())) {
                approver.consider(shard, request, seal -> loop.later(() -> count(request, seal)), this::object);
            }
            log.configuration().voters().stream().filter(node -> node != loop.self() && !seals.containsKey(node))
                    .forEach(node -> shards.host.send(node, request));
            shards.waits.until(loop.now() + loop.timeouts.retry(), this::ask, this::ask);
        }

        private boolean leads() {
            return !shard.isDropped() && shard.row.leadsIn(term);
        }

        private void object(Reply.Failure objection) {
            setback = objection;
            if (objection.code() != ErrorCode.UNAVAILABLE) {
                refuse(objection);
            }
        }

        void count(Message.ForRuling sealed, Seal seal) {
            if (over || !leads() || sealed.term() != term || sealed.control() != control) {
                return;
            }
            seals.put(seal.node(), seal);
            LogPosition position = seals.containsKey(loop.self())
                    ? shard.replica.propose(new RulingEntry(subject.ruling, loop.platform.wallMillis(), control,
                            List.copyOf(seals.values())))
                    : null;
            if (position != null) {
                end();
                proposed.accept(position);
            }
        }

        private void refuse(Reply.Failure why) {
            if (!over) {
                end();
                refused.accept(why);
            }
        }

        private void end() {
            over = true;
            rounds.remove(subject);
        }
    }
}
