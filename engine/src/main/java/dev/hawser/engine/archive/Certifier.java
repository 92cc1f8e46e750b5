package dev.hawser.engine.archive;

import dev.hawser.consensus.RaftLog;
import dev.hawser.engine.liveness.NodeHealth;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Configuration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** As leader: gathers a majority's seals on a base, from their {@link Cosigner}s, and proposes the certificate. On the loop. */
final class Certifier {
    /**
     * Then the members that were not needed are asked too. A busy member takes seconds, and asking the rest any sooner
     * would double the work just when they are all behind.
     */
    private static final long ASK_ALL_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long ASK_ALL_FOR_FLUSH_NANOS = TimeUnit.SECONDS.toNanos(2);
    /**
     * While full disks stop a shard, a member's seal also says that it has room for the certificate. One that gives none gets this
     * long to trim and compact under the last, or a backlog would use up all its reserves.
     */
    private static final long TRIM_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Then the store may have lost the objects, so they are made again. It doubles each time. */
    private static final long ABANDON_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int MOST_DOUBLINGS = 8;

    private final Loop loop;
    private final ShardSet shards;
    private final Proofs proofs;
    private final TrimSchedule trimming;
    private final Consumer<HostedShard> committing;

    /** @param committing hears of each shard whose replica has been asked to commit a certificate */
    Certifier(ShardSet shards, Proofs proofs, TrimSchedule trimming, Consumer<HostedShard> committing) {
        loop = shards.loop;
        this.shards = shards;
        this.proofs = proofs;
        this.trimming = trimming;
        this.committing = committing;
    }

    /** Whether the proposal goes on from the newest certificate, and so has yet to be certified. */
    static boolean isNext(Unarchived.Proposal proposal, @Nullable ArchiveCertificate newest) {
        return proposal.base.previous().equals(newest == null ? Hash.ZERO : newest.statement().base());
    }

    void onSeal(HostedShard shard, Unarchived backlog, int from, Message.CertifySeal sealed) {
        Unarchived.Proposal proposal = backlog.proposal;
        if (proposal != null && sealed.statement().equals(proposal.statement)) {
            proposal.seals.put(from, sealed.seal());
            certify(shard, proposal);
        }
    }

    /** Asks for the seals that are missing. A move or a rotation may have made earlier ones useless. */
    void pursue(HostedShard shard, Unarchived backlog) {
        Unarchived.Proposal proposal = backlog.proposal;
        RaftLog log = shard.replica.log();
        if (proposal == null || !isNext(proposal, log.archived())) {
            return;
        }
        long waited = loop.now() - proposal.madeAt;
        if (waited > ABANDON_NANOS << Math.min(backlog.abandoned, MOST_DOUBLINGS) || !log.holds(proposal.base.end())) {
            backlog.proposal = null;
            backlog.abandoned++;
            return;
        }
        Configuration members = log.committedConfiguration();
        ArchiveStatement statement = new ArchiveStatement(shard.id, members.generation(), proposal.base.previous(),
                proposal.base.end(), proposal.base.digest());
        if (!statement.equals(proposal.statement)) {
            proposal.statement = statement;
            proposal.seals.clear();
        }
        if (certify(shard, proposal)) {
            return;
        }
        if (!proposal.seals.containsKey(loop.self())) {
            shards.host.seal(statement.digest(loop.cluster()), seal -> loop.later(() -> {
                if (statement.equals(proposal.statement)) {
                    proposal.seals.put(loop.self(), seal);
                    certify(shard, proposal);
                }
            }));
        }
        // Each check reads the whole volume, so at first no more are asked than a majority needs, and they take turns.
        List<Integer> others = new ArrayList<>(members.voters());
        others.removeIf(node -> node == loop.self());
        Collections.rotate(others, (int) proposal.base.attempt());
        boolean asksAll = trimming.isOutOfRoom(shard)
                || waited >= (backlog.flushes.isEmpty() ? ASK_ALL_NANOS : ASK_ALL_FOR_FLUSH_NANOS);
        others.stream()
                .sorted(Comparator.comparing(this::cannotJudge))
                .limit(asksAll ? Shards.MAX_MEMBERS : Shards.majority(members.voters().size()) - 1)
                .filter(node -> !proposal.seals.containsKey(node))
                .forEach(node -> shards.host.send(node, new Message.CertifyRequest(shard.id, statement)));
    }

    /** A full member takes no entries. */
    private boolean cannotJudge(int node) {
        return !shards.failureDetector.reachable(node) || shards.host.diskFull(node)
                || shards.failureDetector.health(node) == NodeHealth.NO_STORE;
    }

    /** Returns whether the seals are a majority, which the replica is then asked to commit. */
    private boolean certify(HostedShard shard, Unarchived.Proposal proposal) {
        Configuration members = shard.replica.log().committedConfiguration();
        proposal.seals.values().removeIf(seal -> !members.voters().contains(seal.node()) || !members.honours(seal)
                || proofs.isRetired(seal));
        ArchiveStatement statement = proposal.statement;
        if (statement == null || statement.generation() != members.generation() || shard.isDropped()
                || proposal.seals.size() < Shards.majority(members.voters().size())) {
            return false;
        }
        if (trimming.isOutOfRoom(shard) && proposal.seals.size() < members.voters().size()
                && loop.now() - proposal.madeAt < TRIM_NANOS) {
            return false;
        }
        shard.replica.certify(new ArchiveCertificate(statement, List.copyOf(proposal.seals.values())));
        committing.accept(shard);
        return true;
    }
}
