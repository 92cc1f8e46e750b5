package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.engine.flow.Quotas;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.removals.Approvals;
import dev.hawser.engine.removals.RemovalFlushes;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes requests to erase a stream through its shard's leader, one at a time for each stream. On the loop. */
final class Erasures {
    private static final int MOST_PER_TENANT = 32;
    /** What one counts for in its tenant's quota. With its approvals, its entry is about so large. */
    private static final int QUOTA_BYTES = 1024;
    private static final Reply.Failure TOO_MANY = Reply.Failure.burst("the tenant has too many erasures under way");
    private static final Reply.Failure UNKNOWN = Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN,
            "the leader lost its majority or its place before the erasure was confirmed; retry it");
    private static final Reply.Failure UNARCHIVED = Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN,
            "the stream is erased, but the archive does not have that yet, so a restore would undo it; retry it");

    private static final int MOST_UNTOLD = 1 << 16;

    private record Untold(LogPosition removal, long term) {}

    /** Whether their streams had events. The first caller who is answered hears that, even if its first try was unknown. */
    private final SequencedMap<Untold, Boolean> untold = new LinkedHashMap<>();
    /** Apart from that for events, so that busy producers cannot hold up an erasure. */
    private final Quotas quotas = new Quotas();
    private final ShardSet shards;
    private final Loop loop;
    private final Approvals approvals;
    private final RemovalFlushes archived;
    /** By tenant and stream's key: those who wait behind the erasure that is under way. */
    private final Map<Id128, Map<Id128, List<Erasure>>> underWay = new HashMap<>();

    Erasures(ShardSet shards, Approvals approvals, RemovalFlushes archived) {
        this.archived = archived;
        this.shards = shards;
        this.approvals = approvals;
        loop = shards.loop;
    }

    /** From any thread. */
    static Reply.@Nullable Failure problem(Request.Erase request) {
        String problem = Limits.nameProblem("stream name", request.stream());
        if (problem == null && request.stream().startsWith(Limits.RESERVED_PREFIX)) {
            problem = "saved positions and groups cannot be erased";
        } else if (problem == null && request.order() == null) {
            problem = "an erasure must be signed, which takes the key itself and not a pass";
        }
        return problem == null ? null : Reply.Failure.of(ErrorCode.BAD_REQUEST, problem);
    }

    /** From any thread. */
    void start(HostedShard shard, Request.Erase request, Admitted admitted, Consumer<Reply> reply) {
        loop.post(new Erasure(shard, request, admitted, reply)::begin);
    }

    private final class Erasure {
        private final HostedShard shard;
        private final Request.Erase request;
        private final Admitted admitted;
        private final Consumer<Reply> reply;
        private final Id128 tenantId;
        private final Id128 streamKey;
        private final Proposer proposer;
        private final long deadline;
        private long term;

        Erasure(HostedShard shard, Request.Erase request, Admitted admitted, Consumer<Reply> reply) {
            this.shard = shard;
            this.request = request;
            this.admitted = admitted;
            this.reply = reply;
            tenantId = admitted.owner().id();
            streamKey = UnsequencedAppend.streamKey(tenantId, request.stream());
            proposer = admitted.appends().proposer;
            deadline = admitted.permit().checkedAt() + loop.timeouts.request();
        }

        void begin() {
            if (!shard.isAnswering() || !shard.row.takesProposals() || loop.now() - deadline > 0) {
                reply.accept(shard.refusal());
                return;
            }
            Map<Id128, List<Erasure>> ofTenant = underWay.getOrDefault(tenantId, Map.of());
            List<Erasure> behind = ofTenant.get(streamKey);
            long proposed = proposer.holding(streamKey);
            if (behind != null) {
                behind.add(this);
            } else if (proposed != 0 && proposer.version(streamKey) == Removal.ERASED_VERSION) {
                shard.awaitCommit(proposed, deadline, this::begin, () -> reply.accept(UNKNOWN));
            } else if (ofTenant.size() == MOST_PER_TENANT) {
                reply.accept(TOO_MANY);
            } else {
                underWay.computeIfAbsent(tenantId, _ -> new HashMap<>()).put(streamKey, new ArrayList<>());
                term = shard.replica.term();
                lookUp(history -> {
                    Store.Head head = history.head(shard.id, streamKey);
                    Store.Slot removal = head.version() == Removal.ERASED_VERSION
                            ? history.slot(shard.id, head.index())
                            : null;
                    return () -> decide(head.version(), removal);
                }, this::end);
            }
        }

        /** Reads away from the loop, and then takes the step that the reading returns. */
        private void lookUp(Function<History, Runnable> read, Consumer<Reply> failed) {
            // A read of the archive that is overdue is refused, and may still come back.
            CompletableFuture<Runnable> next = new CompletableFuture<>();
            var _ = next.thenAccept(loop::post);
            Pending lookup = new Pending(loop, admitted.permit(),
                    answer -> next.complete(() -> failed.accept(answer))) {
                @Override
                Payer payer() {
                    return admitted.payer();
                }
            };
            new Turns(shard, shards, lookup, history -> {
                next.complete(read.apply(history));
                return null;
            }).amongLookups();
        }

        private void decide(long version, Store.@Nullable Slot removal) {
            Reply.Failure noRoom = shard.isDropped() ? null : FullDisks.refusal(shard.replica, shards, 0);
            if (!shard.isAnswering() || !shard.row.leadsIn(term)) {
                end(shard.refusal());
            } else if (removal != null) {
                confirm(removal.position());
            } else if (version == Removal.ERASED_VERSION) {
                end(shard.refusal());
            } else if (noRoom != null) {
                end(noRoom);
            } else if (!quotas.spend(admitted.payer(), admitted.owner().bytesPerSecond(), QUOTA_BYTES, loop.now())) {
                end(Reply.Failure.of(ErrorCode.OVERLOADED, "the tenant is over its quota of "
                        + admitted.owner().bytesPerSecond() + " bytes a second for erasures"));
            } else {
                approvals.propose(shard,
                        Removal.ofStream(tenantId, request.tenant(), request.stream(),
                                admitted.permit().credential().name()),
                        request.order(), position -> awaitCommit(position, version > 0), this::end);
            }
        }

        private void awaitCommit(LogPosition position, boolean hadEvents) {
            proposer.erasing(streamKey, position.index());
            shard.awaitCommit(position.index(), loop.now() + loop.timeouts.request(), () -> {
                if (shard.isDropped() || !shard.replica.log().holds(position)) {
                    end(UNKNOWN);
                    return;
                }
                proposer.erased(position.index());
                if (hadEvents) {
                    confirmFirst(position, true);
                } else {
                    // Appends went on while it was being approved.
                    lookUp(history -> {
                        boolean hasFirst = history.findVersion(shard.id, streamKey, 1) > 0;
                        return () -> confirmFirst(position, hasFirst);
                    }, _ -> end(UNKNOWN));
                }
            }, () -> end(UNKNOWN));
        }

        private void confirmFirst(LogPosition position, boolean hadEvents) {
            untold.put(new Untold(position, term), hadEvents);
            if (untold.size() > MOST_UNTOLD) {
                untold.pollFirstEntry();
            }
            confirm(position);
        }

        /** Nobody is told of an erasure that a restore would undo. */
        private void confirm(LogPosition position) {
            String token = proposer.token(position, tenantId);
            makeWay();
            archived.await(shard, position.index(), () -> {
                // In another term, another leader may have told someone.
                Boolean hadEvents = untold.remove(new Untold(position, term));
                reply.accept(new Reply.Erased(token, Boolean.TRUE.equals(hadEvents), hadEvents == null));
            }, () -> reply.accept(UNARCHIVED));
        }

        private void end(Reply answer) {
            reply.accept(answer);
            makeWay();
        }

        private void makeWay() {
            Map<Id128, List<Erasure>> ofTenant = Objects.requireNonNull(underWay.get(tenantId));
            Objects.requireNonNull(ofTenant.remove(streamKey)).forEach(next -> loop.later(next::begin));
            if (ofTenant.isEmpty()) {
                underWay.remove(tenantId);
            }
        }
    }
}
