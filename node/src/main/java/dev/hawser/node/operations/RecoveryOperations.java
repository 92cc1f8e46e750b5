package dev.hawser.node.operations;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.placement.RosterEntries;
import dev.hawser.engine.Engine;
import dev.hawser.engine.recovery.LogCopy;
import dev.hawser.engine.recovery.RecoverySteps;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;

/** A node's side of {@code node vouch --accept-loss}. Only the authority's holder may change anything. */
public final class RecoveryOperations {
    public static final String COPIES = "recovery-copies";
    public static final String DIRECTORY_COPY = "recovery-directory";
    public static final String DIRECTORY_LACKS = "recovery-directory-lacks";
    public static final String NODE_ORDERS = "recovery-node-orders";
    public static final String ACCEPT_LOSS = "recovery-accept-loss";
    public static final String WITHOUT_ARCHIVE = "recovery-without-archive";
    public static final String HALT = "recovery-halt";
    public static final String KEEP_ERASURES = "recovery-keep-erasures";
    public static final String LACKING_ERASURES = "recovery-lacking-erasures";
    public static final String FOUND = "recovery-found";

    public static final String BUSY = "another command is recovering those shards";

    private final Engine engine;
    private final RequiredOrders required;

    private RecoveryOperations(Engine engine, Path data) {
        this.engine = engine;
        required = new RequiredOrders(engine, data);
    }

    static void register(Engine engine, Path data, Path bundle, Operations operations) throws IOException {
        RecoveryOperations node = new RecoveryOperations(engine, data);
        node.required.resume();
        KeptErasureFiles erasures = new KeptErasureFiles(engine, data);
        erasures.resume(data);
        erasures.resume(bundle);
        operations.registerForAuthority(KEEP_ERASURES, (_, call) -> {
            erasures.require(call.body());
            return node.step((_, _) -> {});
        });
        operations.registerForAdmins(LACKING_ERASURES,
                (_, _) -> node.step((recoveries, out) -> out.list(recoveries.lackingErasures(), Shards::write)));
        operations.registerForAdmins(COPIES, (_, call) -> node.copies(new WireReader(call.body())));
        operations.registerForAdmins(DIRECTORY_COPY,
                (_, _) -> node.step((recoveries, out) -> recoveries.directoryCopy().write(out)));
        operations.registerForAdmins(DIRECTORY_LACKS, (_, call) -> node.lacking(new WireReader(call.body())));
        operations.registerForAdmins(NODE_ORDERS, (_, _) -> node.nodeOrders());
        operations.registerForAuthority(ACCEPT_LOSS, (_, _) -> node.step((recoveries, _) -> recoveries.acceptLoss()));
        operations.registerForAuthority(WITHOUT_ARCHIVE,
                (_, _) -> node.step((recoveries, _) -> recoveries.goOnWithoutArchive()));
        operations.registerForAuthority(HALT, (_, call) -> node.halt(new WireReader(call.body())));
        operations.registerForAuthority(FOUND, (_, call) -> node.found(new WireReader(call.body())));
    }

    private Reply copies(WireReader in) throws InterruptedException, ExecutionException {
        Set<Integer> shards = shards(in);
        return step((recoveries, out) -> out.list(recoveries.copies(shards), LogCopy::write));
    }

    /** Those of some positions that this node's copy of the directory does not hold. */
    private Reply lacking(WireReader in) throws InterruptedException, ExecutionException {
        List<LogPosition> asked = in.list(Integer.MAX_VALUE, LogPosition::read);
        return step((_, out) -> out.list(
                asked.stream().filter(each -> !engine.directory().hasApplied(Shards.DIRECTORY, each)).toList(),
                LogPosition::write));
    }

    private Reply nodeOrders() {
        WireWriter out = new WireWriter();
        RosterEntries.appliedIn(engine.directory().audit()).write(out);
        return new Reply.Result(out.toBytes());
    }

    /** A halt may bring orders that the directory must have before this node serves a client again. */
    private Reply halt(WireReader in) throws InterruptedException, ExecutionException {
        long command = in.i64();
        Set<Integer> shards = shards(in);
        if (in.hasMore()) {
            required.require(in.list(Integer.MAX_VALUE, WireReader::bytes));
        }
        return engine.<Reply>recover(steps -> steps.isBusy(command, shards)
                ? Reply.Failure.of(ErrorCode.BAD_REQUEST, BUSY)
                : new Reply.Result(new WireWriter().list(steps.halt(command, shards), LogCopy::write).toBytes())).get();
    }

    private Reply found(WireReader in) throws InterruptedException, ExecutionException {
        long command = in.i64();
        List<RecoveryRecord> records = in.list(engine.directory().shardCount() + 1, RecoveryRecord::read);
        return step((recoveries, out) -> out.list(recoveries.found(command, records), Shards::write));
    }

    private Set<Integer> shards(WireReader in) {
        return Set.copyOf(in.list(engine.directory().shardCount() + 1, Shards::read));
    }

    private Reply step(BiConsumer<RecoverySteps, WireWriter> step) throws InterruptedException, ExecutionException {
        return new Reply.Result(engine.recover(recoveries -> {
            WireWriter out = new WireWriter();
            step.accept(recoveries, out);
            return out.toBytes();
        }).get());
    }
}
