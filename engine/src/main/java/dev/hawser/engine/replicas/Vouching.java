package dev.hawser.engine.replicas;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.consensus.LostMembers;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vouch;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Takes an operator's statements about disks: that this boot's was not restored, which it shows to peers, or that a peer's is gone. */
public final class Vouching {
    private final Loop loop;
    private final Flusher flusher;
    private final ShardSet shards;
    private final Proofs proofs;
    private final long boot;
    private final Set<Long> usedStatements = new HashSet<>();

    public Vouching(ShardSet shards, Flusher flusher, Proofs proofs, long boot) {
        this.shards = shards;
        this.flusher = flusher;
        this.proofs = proofs;
        this.boot = boot;
        loop = shards.loop;
    }

    public Reply apply(Vouch vouch) {
        if (vouch.acceptLoss()) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST,
                    "this node accepts a loss only from the `hawser` command of its own release, or a later one");
        }
        if (vouch.node() != loop.self() || vouch.boot() != boot || proofs.check(vouch) != null) {
            return Reply.Failure.of(ErrorCode.FORBIDDEN,
                    "the statement is not the current authority's, or not about this boot of this node");
        }
        if (!usedStatements.add(vouch.incarnationId())) {
            return Reply.Failure.of(ErrorCode.FORBIDDEN, "that statement has been used before");
        }
        shards.host.remember(vouch);
        showToAll();
        long changed = 0;
        for (HostedShard shard : shards.all()) {
            changed += !shard.isHalted() && shard.replica.vouch(vouch) ? 1 : 0;
        }
        return new Reply.Result(Long.toString(changed).getBytes(StandardCharsets.US_ASCII));
    }

    public Reply apply(List<LostDisk> statements) {
        if (!shards.host.mayLoseMembers()) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "this node's copy of the directory is below level 4");
        }
        if (statements.stream()
                .anyMatch(lost -> lost.boot() != boot || lost.authority() < loop.directory.authorityFloor()
                        || proofs.check(lost) != null)) {
            return Reply.Failure.of(ErrorCode.FORBIDDEN,
                    "the statement is not the current authority's, or not for this boot of this node");
        }
        if (!statements.stream().map(LostDisk::nonce).allMatch(usedStatements::add)) {
            return Reply.Failure.of(ErrorCode.FORBIDDEN, "that statement has been used before");
        }
        for (LostDisk lost : statements) {
            shards.all().stream().filter(shard -> loop.directory.hosts(shard.id, lost.node()) && !shard.isHalted())
                    .forEach(shard -> LostMembers.declare(shard.replica, lost));
            loop.platform.log("an operator has declared that the disk of node " + lost.node() + " is lost");
        }
        shards.timers.markAllDue();
        return new Reply.Result(new byte[0]);
    }

    /** A peer may have missed it, and counts this node's votes only once it has seen it. */
    public void eachSecond() {
        if (shards.host.ownVouch() != null
                && shards.all().stream()
                        .anyMatch(shard -> shard.replica.incarnation().recoveryStatus() != RecoveryStatus.RECOVERED)) {
            showToAll();
        }
    }

    private void showToAll() {
        shards.failureDetector.peers(_ -> true).forEach(this::show);
    }

    public void show(int node) {
        Vouch vouch = shards.host.ownVouch();
        if (vouch != null) {
            flusher.send(node, new Message.Vouched(vouch));
        }
    }
}
