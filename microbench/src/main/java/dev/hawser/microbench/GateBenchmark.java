package dev.hawser.microbench;

import dev.hawser.directory.Directory;
import dev.hawser.microbench.FakeLeader.SealedBlock;
import dev.hawser.peer.gate.BadSignatureLimiter;
import dev.hawser.peer.gate.Gate;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.gate.Rejections;
import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Invariant;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.TearDown;

/** From a frame's bytes to a verified block, for each entry. The directory has no tenants, so looking one up is cheap. */
public class GateBenchmark extends Microbenchmark {
    private final List<byte[]> frames = leader.nextBlocks(16).stream().map(this::frame).toList();
    private final Peer sender = new Peer(FakeLeader.NODE, leader.signer.keyCertificate().rank());
    private final Directory directory = new Directory(leader.genesis);
    private final Rejections rejections = new Rejections();
    /** It remembers only the last signature, so each of the frames in turn costs a real check. */
    private final Gate gate = new Gate(FakeLeader.NODE + 1, directory, new Proofs(directory, 1), rejections,
            new BadSignatureLimiter(System::nanoTime));
    private int turn;

    private byte[] frame(SealedBlock sealed) {
        WireWriter out = new WireWriter();
        new Frame(leader.cluster, List.of(new Message.Entries(sealed.block(), sealed.seal().onRoot(), new BitSet())))
                .write(out);
        return out.toBytes();
    }

    @Benchmark
    @OperationsPerInvocation(FakeLeader.BLOCK_ENTRIES)
    public List<Verified> admit() {
        turn = (turn + 1) % frames.size();
        return gate.admit(sender, ByteBuffer.wrap(frames.get(turn)));
    }

    @TearDown
    public void requireNoRejection() {
        Invariant.check(rejections.snapshot().isEmpty(), "the gate passed every entry");
    }
}
