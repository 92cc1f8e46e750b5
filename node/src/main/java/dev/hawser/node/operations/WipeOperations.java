package dev.hawser.node.operations;

import dev.hawser.admin.Wipes;
import dev.hawser.api.EraseOrder;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Access;
import dev.hawser.engine.Engine;
import dev.hawser.engine.archive.LocalWipe;
import dev.hawser.node.config.SetAsideFolder;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.Trims;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/**
 * A node's side of {@link Wipes}. Events that a recovery set aside may be nowhere else, and no removal proves anything about them. So
 * the node leaves their files to the operator, and calls nothing of that shard gone while it has one.
 */
record WipeOperations(Engine engine, Path data) {
    void register(Operations operations) {
        operations.registerForAdmins(Wipes.WIPE, (_, call) -> wipe(call.body()));
        operations.registerForAdmins(Wipes.GONE_THROUGH, (_, call) -> goneThrough(call.body()), Access.MONITOR);
        operations.registerForAdmins(Wipes.SETTLE, (_, call) -> new Reply.Result(new WireWriter()
                .bool(engine.histories().settle(WireReader.whole(call.body(), WireReader::i64))).toBytes()));
        operations.registerForAdmins(Wipes.RECORD, (_, call) -> record(new WireReader(call.body())));
        operations.registerForAdmins(Wipes.BEGUN, operations.onceCurrent((_, call) -> begun(call.body())));
        ArchiveLooks looks = new ArchiveLooks(engine);
        operations.registerForAdmins(Wipes.LOOK,
                operations.onceCurrent((_, call) -> look(looks, new WireReader(call.body()))), Access.MONITOR);
        operations.registerForAdmins(Wipes.DROP_CACHES, (_, _) -> {
            engine.histories().dropCaches();
            return new Reply.Result(new byte[0]);
        });
    }

    private Reply wipe(byte[] body) throws InterruptedException, ExecutionException, IOException {
        Directory directory = engine.directory();
        Map<Integer, Long> through = WireReader.whole(body, in -> Wipes.read(in, directory.shardCount()));
        requireShards(through.keySet());
        if (directory.level() < Build.FOURTH_LEVEL || directory.archive() == null) {
            return Reply.Failure.of(ErrorCode.BEHIND, "this node has yet to hear of level 4, or of an archive");
        }
        LocalWipe.Wait wait = engine.wipe(through).get();
        Optional<Path> aside = through.keySet().stream().map(SetAsideFolder.byShard(data)::get).filter(Objects::nonNull)
                .findFirst();
        if (wait.reason().isEmpty() && aside.isPresent()) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, aside.get()
                    + " holds events that a recovery gave up, and removed ones may be among them; take what you need, and delete it");
        }
        return new Reply.Result(new WireWriter().string(wait.reason()).bool(wait.needsFlush()).toBytes());
    }

    private Reply goneThrough(byte[] body) throws IOException {
        List<Integer> shards = WireReader.whole(body, in -> in.list(engine.directory().shardCount(), Shards::read));
        requireShards(shards);
        Set<Integer> aside = SetAsideFolder.byShard(data).keySet();
        return new Reply.Result(Wipes.write(shards.stream().distinct()
                .collect(Collectors.toMap(shard -> shard,
                        shard -> aside.contains(shard) ? 0 : goneThrough(shard)))));
    }

    /** A base's heads have removed events' ids until it is swept. */
    private long goneThrough(int shard) {
        Trims trims = engine.store().trims();
        StoredBase own = trims.base(shard);
        return Math.min(trims.goneThrough(shard), own == null ? Long.MAX_VALUE : own.base().sweptThrough());
    }

    private Reply record(WireReader in) throws InterruptedException {
        int shard = Shards.read(in);
        requireShards(List.of(shard));
        ProofOperations.fromMajority(shard, engine.commitPurge(shard, Ruling.read(in), EraseOrder.read(in)));
        return new Reply.Result(new byte[0]);
    }

    private Reply begun(byte[] body) throws InterruptedException {
        int shard = WireReader.whole(body, Shards::read);
        requireShards(List.of(shard));
        return new Reply.Result(
                new WireWriter().number(ProofOperations.fromMajority(shard, engine.purgeProgress(shard)).begun())
                        .toBytes());
    }

    private Reply look(ArchiveLooks looks, WireReader in) throws InterruptedException, ExecutionException {
        int shard = Shards.read(in);
        requireShards(List.of(shard));
        return new Reply.Result(new WireWriter().optional(looks.ask(shard, in.i64()), Wipes.Look::write).toBytes());
    }

    private void requireShards(Collection<Integer> shards) {
        WireReader.require(shards.stream().allMatch(shard -> shard >= 0 && shard < engine.directory().shardCount()),
                "there is no such shard");
    }
}
