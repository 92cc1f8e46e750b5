package dev.hawser.admin;

import dev.hawser.api.Request;
import dev.hawser.client.HawserClient;
import dev.hawser.proof.End;
import dev.hawser.proof.ExportFile;
import dev.hawser.proof.TrustEvidence;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The calling side of {@code ProofOperations}. Each call needs a credential that may read the tenant. */
public record ProofCalls(HawserClient client, String tenant) {
    public static final String CHECKPOINT = "proof-checkpoint";
    public static final String GROUNDS = "proof-grounds";
    public static final String ATTEST = "proof-attest";
    public static final String PAGE = "proof-page";
    public static final String END = "proof-end";
    private static final Duration LATECOMERS = Duration.ofMillis(250);

    /** Asks members to sign. A proof that more than a majority signed outlives some of their keys, so it waits briefly. */
    public static <T> CompletableFuture<Answers<T>> fromAll(List<Integer> members,
            IntFunction<CompletableFuture<T>> ask) {
        return Answers.until(members, ask, given -> given.size() >= Shards.majority(members.size()), LATECOMERS);
    }

    /** At a replica of the shard: its answer to an export's challenge. */
    public CompletableFuture<End> end(int node, int shard, String challenge) {
        return call(node, END, request().number(shard).string(challenge), End::read);
    }

    /** The tenant that a call asks for proofs about, or null if it is another kind of call, or is malformed. */
    public static @Nullable String tenantOf(Request.Call call) {
        if (!call.operation().equals(Request.Call.RECEIPT) && !call.operation().startsWith("proof-")) {
            return null;
        }
        try {
            return new WireReader(call.body()).string();
        } catch (MalformedException refusedLater) {
            return null;
        }
    }

    /** At a replica of the shard: a checkpoint that covers every append acknowledged before this call. */
    public CompletableFuture<Checkpoint> checkpoint(int node, int shard) {
        return call(node, CHECKPOINT, request().number(shard), Checkpoint::read);
    }

    /** At any node: what a verifier needs in order to judge checkpoints with these bodies. */
    public CompletableFuture<TrustEvidence> evidence(int node, List<CheckpointBody> bodies) {
        return call(node, GROUNDS, request().list(bodies, CheckpointBody::write), TrustEvidence::read);
    }

    /** At a member of the directory. It takes a node's certificate, and no credential. */
    public CompletableFuture<Seal> attest(int node, List<CheckpointBody> bodies) {
        return call(node, ATTEST, request().list(bodies, CheckpointBody::write), Seal::read);
    }

    /** At a replica of the shard: an {@link ExportPage} of entries that a checkpoint covers, for the export with this challenge. */
    public CompletableFuture<byte[]> page(int node, CheckpointBody covering, long first, long last, String challenge) {
        return client.callAsync(node, PAGE,
                covering.write(request()).number(first).number(last).number(ExportFile.NEWEST).string(challenge)
                        .toBytes());
    }

    private WireWriter request() {
        return new WireWriter().string(tenant);
    }

    private <T> CompletableFuture<T> call(int node, String operation, WireWriter body, Function<WireReader, T> read) {
        return client.callAsync(node, operation, body.toBytes()).thenApply(bytes -> WireReader.whole(bytes, read));
    }
}
