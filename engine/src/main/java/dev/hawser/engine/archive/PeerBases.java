package dev.hawser.engine.archive;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A member that the archive has failed gets its base, and that base's heads, from its leader's disk. It checks each against the
 * certificate, as it would the archive's. On the loop.
 */
final class PeerBases {
    /** Each holds one object in memory. */
    private static final int AT_ONCE = 4;
    /** The next offer then starts again, past what is already on this disk. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final class Fetch {
        final Hash digest;
        final Consumer<Base> then;
        @Nullable
        Base base;
        /** As in a {@link Message.BaseRequest}, or -1 while that part is being stored. */
        int part;
        long askedAt;

        Fetch(Hash digest, Consumer<Base> then) {
            this.digest = digest;
            this.then = then;
        }
    }

    private final ShardSet set;
    private final Loop loop;
    private final Map<HostedShard, Fetch> fetches = new HashMap<>();

    PeerBases(ShardSet set) {
        this.set = set;
        loop = set.loop;
    }

    boolean isIdle() {
        return fetches.isEmpty();
    }

    /** Runs {@code then} once the base has come and its heads are on this disk, or never. */
    void fetch(HostedShard shard, Hash digest, Consumer<Base> then) {
        Fetch earlier = fetches.get(shard);
        if (earlier == null ? fetches.size() < AT_ONCE : earlier.part == 0 && !earlier.digest.equals(digest)) {
            Fetch fetch = new Fetch(digest, then);
            fetches.put(shard, fetch);
            ask(shard, fetch, 0);
        }
    }

    private void ask(HostedShard shard, Fetch fetch, int part) {
        fetch.part = part;
        fetch.askedAt = loop.now();
        if (shard.replica.leader() != 0 && !shard.replica.leads()) {
            set.host.send(shard.replica.leader(), new Message.BaseRequest(shard.id, fetch.digest, part));
        }
    }

    void onPart(HostedShard shard, int from, byte[] bytes) {
        Fetch fetch = fetches.get(shard);
        if (fetch == null || fetch.part < 0 || from != shard.replica.leader()) {
            return;
        }
        int part = fetch.part;
        fetch.part = -1;
        loop.offload(() -> take(fetch, part, bytes), next -> {
            if (next < 0 || shard.isDropped()) {
                fetch.part = part;
            } else if (next > 0) {
                ask(shard, fetch, next);
            } else {
                fetches.remove(shard);
                fetch.then.accept(Objects.requireNonNull(fetch.base));
            }
        });
    }

    /** Off the loop. Returns the next part that this disk lacks, 0 if there is none, or -1 if this one is wrong or does not fit. */
    private int take(Fetch fetch, int part, byte[] bytes) {
        if (part == 0 && Base.digest(bytes).equals(fetch.digest)) {
            fetch.base = WireReader.whole(bytes, in -> Base.read(loop.cluster(), in));
        }
        Base base = fetch.base;
        if (base == null || (part > 0 && !keep(base, base.kept().get(part - 1), bytes))) {
            return -1;
        }
        List<PageRef> objects = base.kept();
        List<PageRef> wanted = base.kept(set.histories.headsBudget.mostLeafBytes());
        return IntStream.range(part, objects.size())
                .filter(at -> wanted.contains(objects.get(at))
                        && loop.store.trims().kept(base.shard(), objects.get(at)) == null)
                .findFirst()
                .orElse(-1) + 1;
    }

    /** A leader sends no bytes for leaves that it has given up. */
    private boolean keep(Base base, PageRef object, byte[] bytes) {
        int shard = base.shard();
        if (bytes.length == 0) {
            return !base.kept(0).contains(object);
        }
        try {
            return object.matches(bytes) && HeadsCopy.keep(set.histories, loop.store.trims(), shard, object, bytes);
        } catch (IOException e) {
            return false;
        }
    }

    void eachSecond() {
        fetches.values().removeIf(fetch -> fetch.part >= 0 && loop.now() - fetch.askedAt > PATIENCE_NANOS);
    }
}
