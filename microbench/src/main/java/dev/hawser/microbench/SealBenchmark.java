package dev.hawser.microbench;

import dev.hawser.microbench.FakeLeader.SealedBlock;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SealChecker;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;

/** One signature, which a whole flush shares. */
public class SealBenchmark extends Microbenchmark {
    private final List<SealedBlock> blocks = leader.nextBlocks(16);
    /** It remembers only the last signature, so each of the blocks in turn costs a real check. */
    private final SealChecker checker = new SealChecker(leader.cluster, _ -> leader.genesis.authority().key(), 1);
    private int turn;

    @Benchmark
    public Seal seal() {
        return leader.signer.seal(next().block().root());
    }

    @Benchmark
    public void check() {
        SealedBlock sealed = next();
        long before = checker.signaturesChecked();
        Invariant.check(checker.verifies(sealed.seal().onRoot(), sealed.block().root())
                && checker.signaturesChecked() == before + 1, "the signature is checked, and holds");
    }

    private SealedBlock next() {
        turn = (turn + 1) % blocks.size();
        return blocks.get(turn);
    }
}
