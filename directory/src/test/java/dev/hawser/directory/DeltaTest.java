package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeltaTest {
    private final TestCluster cluster = new TestCluster(9, 3, 16);
    private final Directory directory = cluster.directory;

    private byte[] creating(String tenant) {
        return cluster.sign(cluster.command(List.of(cluster.tenant(tenant, 1))), 0);
    }

    private Delta next(String tenant) {
        return cluster.delta(directory.position(), List.of(creating(tenant)));
    }

    private Delta sealedBy(Delta delta, List<Signer> signers) {
        CheckpointBody body = delta.checkpoint().body();
        return new Delta(delta.entries(), new Checkpoint(body,
                signers.stream().map(signer -> signer.seal(body.digest(directory.cluster()))).toList()));
    }

    private void assertRefused(Rejection reason, Delta delta) {
        LogPosition before = directory.position();
        assertEquals(new Directory.Applied(reason, false, Set.of()), directory.apply(delta));
        assertEquals(before, directory.position());
        assertEquals(0, directory.tenantCount());
    }

    @Test
    void theGenesisSurvivesEncodingAndNamesTheCluster() {
        Genesis decoded = Genesis.decode(cluster.genesis.encode());
        assertEquals(directory.cluster(), decoded.cluster());
        assertEquals(cluster.topology().placements(), decoded.topology().placements());
        assertNotEquals(directory.cluster(), new TestCluster(9, 3, 17).genesis.cluster());
    }

    @Test
    void aMinorityOrOutsidersCannotCheckpoint() {
        List<Integer> members = cluster.genesis.voters(Shards.DIRECTORY);
        assertRefused(Rejection.NO_QUORUM,
                sealedBy(next("a"), members.stream().limit(2).map(cluster::signer).toList()));
        assertRefused(Rejection.NO_QUORUM, sealedBy(next("a"),
                IntStream.rangeClosed(1, 9).filter(node -> !members.contains(node)).mapToObj(cluster::signer)
                        .toList()));
    }

    @Test
    void aCheckpointCoversOnlyItsOwnEntries() {
        Delta real = next("a");
        Delta other = next("b");
        assertRefused(Rejection.BROKEN_CHAIN, new Delta(other.entries(), real.checkpoint()));
        assertRefused(Rejection.BAD_SIGNATURE,
                new Delta(other.entries(), new Checkpoint(other.checkpoint().body(), real.checkpoint().seals())));
        assertRefused(Rejection.WRONG_SHARD,
                new Delta(real.entries(), cluster.checkpoint(0, real.entries().getLast().position(), 0)));
        assertRefused(Rejection.BROKEN_CHAIN, cluster.delta(new LogPosition(0, 0, Hash.ZERO), List.of(creating("a"))));
    }

    @Test
    void retiredKeysCannotExtendTheLog() {
        List<Signer> old = cluster.genesis.voters(Shards.DIRECTORY).stream().map(cluster::signer).toList();
        old.forEach(signer -> cluster.commit(cluster.keyInUse(signer.keyCertificate().node(), KeyRank.of(0, 2))));
        assertRefused(Rejection.RETIRED_KEY, sealedBy(next("a"), old));
    }

    @Test
    void formerMembersCannotExtendTheLog() {
        List<Integer> others = IntStream.rangeClosed(1, 9).boxed()
                .filter(node -> !cluster.genesis.voters(Shards.DIRECTORY).contains(node)).toList();
        assertNull(cluster.run(new Change.Place(Shards.DIRECTORY, 0, others)));
        cluster.settleAll();
        Delta delta = next("a");
        assertRefused(Rejection.NOT_MEMBER, new Delta(delta.entries(),
                cluster.checkpoint(Shards.DIRECTORY, delta.entries().getLast().position(), 0)));
        assertTrue(directory.apply(delta).advanced());
    }

    @Test
    void overlapIsSkippedAndAGapWaits() {
        List<byte[]> records = List.of(creating("a"), creating("b"));
        Delta both = cluster.delta(directory.position(), records);
        Delta first = cluster.delta(directory.position(), records.subList(0, 1));
        assertRefused(null, new Delta(both.entries().subList(1, 2), both.checkpoint()));
        assertTrue(directory.apply(first).advanced());
        assertTrue(directory.apply(both).advanced());
        assertFalse(directory.apply(both).advanced());
        assertEquals(2, directory.tenantCount());
    }

    @Test
    void aReaderNeverSeesLessThanTheVersionPromises() {
        Delta delta = cluster.delta(directory.position(),
                IntStream.rangeClosed(1, 2000).mapToObj(index -> creating("t" + index)).toList());
        CompletableFuture<?> writer = CompletableFuture.runAsync(() -> directory.apply(delta));
        do {
            long version = directory.version();
            assertTrue(version == 0 || directory.tenant("t" + version) != null);
        } while (!writer.isDone());
        assertEquals(2000, directory.tenants().size());
    }
}
