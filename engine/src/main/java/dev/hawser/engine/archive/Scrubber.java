package dev.hawser.engine.archive;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.Scrub;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.storage.StoredBase;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Each minute, reads a little of what this node leads: a sample of one shard with its newest certificate, and the directory's next
 * few objects. So a store that loses objects is found out before they are needed, and they are written again. It also
 * looks for the objects of a base that is on offer, since a member that misses one has no log to write it from. On the loop.
 */
final class Scrubber {
    private static final long EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int DIRECTORY_STEPS = 32;

    private final ShardSet shards;
    private final Loop loop;
    private final Publisher publisher;
    private final LostObjects lostObjects;
    private final Lane lane;
    /** By shard, a sample that has failed. It is read again until it reads, beside the new ones. */
    private final Map<Integer, Scrub> failing = new TreeMap<>();
    /** By shard, the base that has been offered since the last look. */
    private final Map<Integer, ArchiveStatement> offered = new TreeMap<>();
    private Publisher.@Nullable Rereading directory;
    private long dueAt;
    private long retryAt;

    Scrubber(ShardSet shards, Publisher publisher, LostObjects lostObjects, Lane lane) {
        this.shards = shards;
        loop = shards.loop;
        this.publisher = publisher;
        this.lostObjects = lostObjects;
        this.lane = lane;
        dueAt = loop.now() + EVERY_NANOS;
        retryAt = loop.now();
    }

    void archiveMoved() {
        directory = null;
    }

    void onOffer(ArchiveStatement statement) {
        offered.put(statement.shard(), statement);
    }

    void eachSecond(List<HostedShard> leading) {
        if (!lane.isIdle() || !publisher.isReady()) {
            return;
        }
        boolean due = loop.now() - dueAt >= 0;
        if (due) {
            dueAt = loop.now() + EVERY_NANOS;
            if (Archiver.leads(shards.get(Shards.DIRECTORY))) {
                readDirectory(directory == null ? publisher.reread() : directory);
            }
            Scrub sample = Scrub.draw(
                    leading.stream().map(shard -> shard.replica.log().archived()).filter(Objects::nonNull).toList(),
                    loop.platform.random());
            if (sample != null) {
                readSample(sample);
            }
        }
        if (due || loop.now() - retryAt >= 0) {
            retryAt = loop.now() + RETRY_NANOS;
            List.copyOf(failing.values()).forEach(this::readAgain);
            offered.forEach(this::readOffered);
            offered.clear();
        }
    }

    private void readOffered(int shard, ArchiveStatement statement) {
        lane.run(shard, Urgency.REDUNDANCY, lostObjects.<Boolean>watching(shard, () -> {
            ShardObjects objects = shards.histories.objects(shard);
            Scrub.requireHeads(objects, objects.base(statement.base()));
            return true;
        }, statement.end()::index), _ -> {});
    }

    private void readDirectory(Publisher.Rereading pass) {
        directory = pass;
        lane.run(Shards.DIRECTORY, Urgency.UPKEEP, () -> {
            for (int steps = 0; steps < DIRECTORY_STEPS; steps++) {
                if (pass.step()) {
                    return true;
                }
            }
            return false;
        }, finished -> {
            if (finished == null) {
                dueAt = loop.now() + RETRY_NANOS;
            } else if (finished) {
                directory = null;
            }
        });
    }

    private void readAgain(Scrub scrub) {
        int id = scrub.certificate().statement().shard();
        StoredBase own = loop.store.trims().base(id);
        if (own != null && own.base().sweptThrough() > scrub.certificate().through()) {
            scrub.goOnUnder(own.certificate());
        }
        readSample(scrub);
    }

    private void readSample(Scrub scrub) {
        int shard = scrub.certificate().statement().shard();
        lane.run(shard, Urgency.UPKEEP, lostObjects.<Boolean>watching(shard, () -> {
            scrub.read(shards.histories.objects(shard));
            publisher.publish(scrub.certificate());
            return true;
        }, scrub::place), read -> {
            if (read == null) {
                failing.putIfAbsent(shard, scrub);
            } else {
                failing.remove(shard, scrub);
            }
        });
    }
}
