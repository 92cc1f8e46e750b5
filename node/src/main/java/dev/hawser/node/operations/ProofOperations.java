package dev.hawser.node.operations;

import dev.hawser.admin.ErasurePage;
import dev.hawser.admin.ProofCalls;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.store.StoreException;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.records.Credential;
import dev.hawser.engine.Engine;
import dev.hawser.engine.history.Histories;
import dev.hawser.engine.replicas.RequestRefusedException;
import dev.hawser.engine.requests.Removed;
import dev.hawser.pools.Footprint;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Resource;
import dev.hawser.proof.End;
import dev.hawser.proof.ExportFile;
import dev.hawser.proof.ExportPage;
import dev.hawser.proof.Receipt;
import dev.hawser.proof.ReceiptJson;
import dev.hawser.proof.TrustEvidence;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves receipts, and the parts that an export is made of. None of it writes anything. */
public final class ProofOperations {
    private static final int CHECKPOINT_SECONDS = 5;
    /** A page ends with the entry that takes it past 1 MiB, and is copied once. */
    private static final int PAGE_BYTES = 4 << 20;
    /** Others' entries fill a page slowly, and a cold one can take seconds to read. A scan can rest only between pages. */
    private static final long PAGE_NANOS = 300_000_000;
    /** JSON may spell a byte in six, and the text is copied twice on its way out. */
    private static final int RECEIPT_BYTES_PER_BYTE = 20;
    private static final Reply NOT_READABLE = Reply.Failure.of(ErrorCode.FORBIDDEN,
            "this credential may not read that tenant");
    private static final Reply NOT_HEARD_OF = Reply.Failure.of(ErrorCode.BEHIND,
            "this node has not yet heard of that tenant");

    private interface Operation {
        byte[] serve(ProofCalls caller, Tenant tenant, WireReader in) throws Exception;
    }

    private final Engine engine;
    private final Directory directory;
    private final HawserClient client;
    private final EvidenceGatherer gatherer;
    private final BegunExports exports = new BegunExports();

    private ProofOperations(Engine engine, HawserClient client) {
        this.engine = engine;
        this.directory = engine.directory();
        this.client = client;
        this.gatherer = new EvidenceGatherer(directory);
    }

    /** {@code client} reaches the other nodes, with this node's certificate. */
    public static void register(Operations operations, Engine engine, HawserClient client) {
        ProofOperations proofs = new ProofOperations(engine, client);
        Map.<String, Operation>of(Request.Call.RECEIPT, proofs::receipt, ProofCalls.CHECKPOINT, proofs::checkpoint,
                ProofCalls.GROUNDS, proofs::grounds, ProofCalls.PAGE, proofs::page,
                ProofCalls.END, proofs::end)
                .forEach((name, operation) -> operations.registerBlocking(name,
                        operations.onceCurrent((credential, call) -> proofs.authorised(credential, call, operation))));
        operations.registerForAdmins(ErasurePage.OPERATION, operations.onceCurrent(new ErasureListing(engine)));
        operations.registerForNodes(ProofCalls.ATTEST, (_, body) -> proofs.attest(body));
    }

    private Reply authorised(Credential credential, Request.Call call, Operation operation) throws Exception {
        WireReader in = new WireReader(call.body());
        String name = in.string();
        Tenant tenant = directory.tenant(name);
        if (!credential.mayRead(name)) {
            return NOT_READABLE;
        } else if (tenant == null) {
            return refusalOfUnknown(name);
        }
        try {
            return new Reply.Result(operation.serve(new ProofCalls(client.withKey(call.key()), name), tenant, in));
        } catch (RequestRefusedException e) {
            return e.failure();
        } catch (DamagedException e) {
            return Reply.Failure.of(ErrorCode.UNAVAILABLE, e.getMessage() + "; ask another replica");
        }
    }

    /** The tenant may be newer than this node's copy of the directory. */
    private Reply refusalOfUnknown(String tenant) {
        boolean current = engine.syncDirectory().completeOnTimeout(false, CHECKPOINT_SECONDS, TimeUnit.SECONDS).join();
        return current && directory.tenant(tenant) == null ? NOT_READABLE : NOT_HEARD_OF;
    }

    private byte[] receipt(ProofCalls caller, Tenant tenant, WireReader in) throws InterruptedException {
        Operations.reserveProof();
        String stream = in.string();
        long wanted = in.number();
        String id = in.optional(WireReader::string);
        int shard = tenant.shards().shardOf(stream);
        // After a fresh commit, an event that is not here is not anywhere.
        freshCommit(shard);
        requireKept(tenant, shard, stream, Long.MAX_VALUE);
        Id128 streamKey = UnsequencedAppend.streamKey(tenant.id(), stream);
        long index = await(engine.histories().read(Payer.tenant(tenant.name()), history -> id == null
                ? history.findVersion(shard, streamKey, wanted)
                : history.findEvent(shard, streamKey, UnsequencedAppend.eventKey(streamKey, id),
                        id.getBytes(StandardCharsets.UTF_8))));
        Entry entry = await(engine.histories().read(Payer.tenant(tenant.name()),
                history -> Optional.ofNullable(history.entry(shard, index)))).orElse(null);
        List<EventBatch> sections = entry == null ? List.of() : entry.body().sections();
        int section = IntStream.range(0, sections.size())
                .filter(at -> versionIn(sections.get(at), streamKey, wanted, id) > 0)
                .findFirst().orElse(-1);
        if (entry == null || section < 0) {
            // A replica that has left since also finds nothing, and this refuses in that case.
            freshCommit(shard);
            throw refusal(ErrorCode.BAD_REQUEST,
                    "the stream has no " + (id == null ? "version " + wanted : "event with that id"));
        }
        requireKept(tenant, shard, stream, index);
        long version = versionIn(sections.get(section), streamKey, wanted, id);
        Operations.reserve(Resource.BYTES,
                entry.body().weight()
                        + RECEIPT_BYTES_PER_BYTE * Footprint.of(sections.get(section).stored(version, index)));
        Checkpoint checkpoint = checkpoint(shard, index);
        TrustEvidence evidence = gatherer.gather(caller, tenant, List.of(checkpoint.body()));
        Receipt receipt = Receipt.of(entry, section, version, checkpoint, evidence);
        EvidenceGatherer.requireHolds(() -> receipt.verify(TrustRoot.ofIssuer(directory.cluster(), evidence)));
        return ReceiptJson.encode(receipt);
    }

    private void requireKept(Tenant tenant, int shard, String stream, long index) {
        await(engine.histories().read(Payer.tenant(tenant.name()), history -> {
            Removed removed = new Removed(history, shard, history.rulings(shard));
            Reply.Failure refusal = removed.refusal(tenant.id(), stream);
            if (refusal != null) {
                throw new RequestRefusedException(refusal);
            } else if (removed.reason(tenant.id(), stream, index) != null) {
                throw refusal(ErrorCode.ERASED, "that event has expired");
            }
            return true;
        }));
    }

    /** The version of the stream's event with this id or, if that is null, this version; 0 if the section lacks it. */
    private static long versionIn(EventBatch section, Id128 streamKey, long version, @Nullable String id) {
        UnsequencedAppend events = section.unsequenced();
        long place = id == null
                ? version - section.firstVersion()
                : events.eventKeys().indexOf(UnsequencedAppend.eventKey(streamKey, id));
        return events.streamKey().equals(streamKey) && place >= 0 && place < events.eventKeys().size()
                ? section.firstVersion() + place
                : 0;
    }

    private byte[] checkpoint(ProofCalls caller, Tenant tenant, WireReader in) throws InterruptedException {
        WireWriter out = new WireWriter();
        checkpoint(own(tenant, in.smallNumber()), 0).write(out);
        return out.toBytes();
    }

    private byte[] end(ProofCalls caller, Tenant tenant, WireReader in) throws InterruptedException {
        int shard = own(tenant, in.smallNumber());
        String challenge = in.string();
        String problem = End.challengeProblem(challenge);
        if (problem != null) {
            throw refusal(ErrorCode.BAD_REQUEST, problem);
        }
        // The time is taken first, so that the position covers all that was acknowledged before it.
        long now = System.currentTimeMillis();
        LogPosition position = freshCommit(shard);
        exports.note(tenant.id(), shard, challenge,
                await(engine.histories().read(Payer.tenant(tenant.name()), history -> history.rulings(shard))));
        WireWriter out = new WireWriter();
        new End(position, now,
                engine.signer().seal(End.statement(directory.cluster(), tenant.id(), challenge, shard, position, now)))
                .write(out);
        return out.toBytes();
    }

    private byte[] grounds(ProofCalls caller, Tenant tenant, WireReader in) throws InterruptedException {
        Operations.reserveProof();
        return gatherer.gather(caller, tenant, bodies(tenant, in)).write(new WireWriter()).toBytes();
    }

    /** It tells the node that asks nothing that its own copy of the directory does not. */
    private Reply attest(byte[] body) {
        WireReader in = new WireReader(body);
        Tenant tenant = directory.tenant(in.string());
        if (tenant == null) {
            return NOT_HEARD_OF;
        }
        WireWriter out = new WireWriter();
        engine.signer().seal(gatherer.attestation(tenant, bodies(tenant, in)).digest(directory.cluster())).write(out);
        return new Reply.Result(out.toBytes());
    }

    private byte[] page(ProofCalls caller, Tenant tenant, WireReader in) {
        CheckpointBody covering = CheckpointBody.read(in);
        int shard = own(tenant, covering.shard());
        long first = in.number();
        long last = in.number();
        boolean takesFormat4 = in.hasMore() && in.number() >= 4;
        String challenge = in.hasMore() ? in.string() : null;
        WireReader.require(first >= 1 && first <= last && last <= covering.position().index(), "bad range");
        // A client learns the hashes of committed entries only, so this keeps uncommitted ones from it.
        Payer payer = Payer.tenant(tenant.name());
        Store.Slot slot = await(engine.histories().read(payer,
                history -> Optional.ofNullable(history.slot(shard, covering.position().index())))).orElse(null);
        if (slot == null || !slot.position().equals(covering.position())) {
            throw refusal(ErrorCode.BEHIND, "this node does not hold that entry of shard " + shard);
        }
        Operations.reserveProof();
        return await(Operations.inTurn(PAGE_BYTES, () -> engine.histories().read(payer, history -> {
            long end = covering.position().index();
            ExportedEntries exported = new ExportedEntries(history, shard, tenant.id(), end,
                    exports.before(tenant.id(), shard, challenge, end));
            long began = System.nanoTime();
            return ExportPage.encode(index -> history.neighboursHeader(shard, index, tenant.id()),
                    index -> readable(exported.withoutRemoved(held(history.scan(shard, index), shard)), tenant,
                            takesFormat4),
                    tenant.id(), first, last,
                    () -> System.nanoTime() - began < PAGE_NANOS);
        })));
    }

    static <T> T await(CompletableFuture<T> read) {
        try {
            return read.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof StoreException) {
                throw new RequestRefusedException(Histories.ARCHIVE_FAILED);
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static List<Entry> held(@Nullable List<Entry> entries, int shard) {
        if (entries == null) {
            throw refusal(ErrorCode.UNAVAILABLE, "shard " + shard + " has left this node");
        }
        return entries;
    }

    /** An earlier release would say that such an entry is damaged. */
    private static List<Entry> readable(List<Entry> entries, Tenant tenant, boolean takesFormat4) {
        if (!takesFormat4 && entries.stream().map(Entry::body)
                .anyMatch(body -> ExportFile.needsFormat4(body) && body.owner().equals(tenant.id()))) {
            throw refusal(ErrorCode.BAD_REQUEST,
                    "the tenant has events in format 4, which this release of the command cannot export; upgrade the command");
        }
        return entries;
    }

    private Checkpoint checkpoint(int shard, long index) throws InterruptedException {
        return fromMajority(shard, engine.checkpoint(shard, index));
    }

    private LogPosition freshCommit(int shard) throws InterruptedException {
        return fromMajority(shard, engine.freshCommit(shard));
    }

    static <T> T fromMajority(int shard, Future<T> asked) throws InterruptedException {
        try {
            return asked.get(CHECKPOINT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw e.getCause() instanceof RequestRefusedException refused
                    ? refused
                    : refusal(ErrorCode.UNAVAILABLE, "no majority of shard " + shard + " answered");
        }
    }

    private static List<CheckpointBody> bodies(Tenant tenant, WireReader in) {
        List<CheckpointBody> bodies = in.list(Limits.TENANT_SHARDS, CheckpointBody::read);
        bodies.forEach(body -> own(tenant, body.shard()));
        return bodies;
    }

    private static int own(Tenant tenant, int shard) {
        if (!tenant.shards().contains(shard)) {
            throw refusal(ErrorCode.FORBIDDEN, "the tenant does not live on shard " + shard);
        }
        return shard;
    }

    static RequestRefusedException refusal(ErrorCode code, String message) {
        return new RequestRefusedException(Reply.Failure.of(code, message));
    }
}
