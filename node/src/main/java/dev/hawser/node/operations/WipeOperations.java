package dev.hawser.node.operations;

import dev.hawser.admin.Wipes;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Access;
import dev.hawser.engine.Engine;
import dev.hawser.engine.archive.LocalWipe;
import dev.hawser.protocol.Shards;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/** A node's side of {@link Wipes}. */
record WipeOperations(Engine engine) {
    void register(Operations operations) {
        operations.registerForAdmins(Wipes.WIPE, (_, call) -> wipe(call.body()));
        operations.registerForAdmins(Wipes.GONE_THROUGH, (_, call) -> goneThrough(call.body()), Access.MONITOR);
        operations.registerForAdmins(Wipes.DROP_CACHES, (_, _) -> {
            engine.histories().dropCaches();
            return new Reply.Result(new byte[0]);
        });
    }

    private Reply wipe(byte[] body) throws InterruptedException, ExecutionException {
        Directory directory = engine.directory();
        Map<Integer, Long> through = WireReader.whole(body, in -> Wipes.read(in, directory.shardCount()));
        requireShards(through.keySet());
        if (directory.level() < Build.FOURTH_LEVEL || directory.archive() == null) {
            return Reply.Failure.of(ErrorCode.BEHIND, "this node has yet to hear of level 4, or of an archive");
        }
        LocalWipe.Wait wait = engine.wipe(through).get();
        return new Reply.Result(new WireWriter().string(wait.reason()).bool(wait.needsFlush()).toBytes());
    }

    private Reply goneThrough(byte[] body) {
        List<Integer> shards = WireReader.whole(body, in -> in.list(engine.directory().shardCount(), Shards::read));
        requireShards(shards);
        return new Reply.Result(Wipes.write(shards.stream().distinct()
                .collect(Collectors.toMap(shard -> shard, engine.store().trims()::goneThrough))));
    }

    private void requireShards(Collection<Integer> shards) {
        WireReader.require(shards.stream().allMatch(shard -> shard >= 0 && shard < engine.directory().shardCount()),
                "there is no such shard");
    }
}
