package dev.hawser.lab.demo;

import dev.hawser.api.Event;
import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.proof.Receipt;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Plays a thief who has a stopped node's TLS key, but not its signing key, and sends a follower a made-up event. */
final class Forger implements AutoCloseable {
    private final EventLoopGroup loop = Sockets.loops("hawser-forger", 1);

    /** The frame is right in all but its signature: it holds the very next entry after the receipt's. */
    void send(LocalNode stolen, LocalNode follower, Receipt last, Event event) throws IOException {
        NodeKeys keys = StolenLink.keysOf(stolen.config());
        Hash cluster = keys.signer().cluster();
        SecureRandom random = new SecureRandom();
        UnsequencedAppend unsequenced = new UnsequencedAppend(last.proof().evidence().attestation().id(), last.tenant(),
                last.stream(),
                Id128.random(random), List.of(event));
        int shard = last.body().shard();
        LogPosition end = last.body().position();
        Entry entry = new Entry(cluster, shard, end.term(), end.index() + 1, end.hash(),
                new EventBatch(last.version() + 1, last.timeMillis(), unsequenced));
        Seal seal = new Signer(cluster, keys.signer().keyCertificate(), SigningKey.generate(random)).seal(entry.hash());
        Frame frame = new Frame(cluster,
                List.of(new Message.Append(shard, end.term(), List.of(new SealedBatch(List.of(entry), seal)))));
        StolenLink.open(loop.next(), keys, follower.peer()).send(frame::write);
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
