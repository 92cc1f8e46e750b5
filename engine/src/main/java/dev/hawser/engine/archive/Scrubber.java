package dev.hawser.engine.archive;

import dev.hawser.archive.shard.Scrub;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Each minute, reads a little of what this node leads: a sample of one shard with its newest certificate, and the directory's next
 * few objects. So a store that loses objects is found out before they are needed, and they are written again. On the loop.
 */
final class Scrubber {
    private static final long EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int DIRECTORY_STEPS = 32;

    private final ShardSet shards;
    private final Loop loop;
    private final Publisher publisher;
    private final Rewriter rewriter;
    private final Lane lane;
    /** It is read again until it reads. */
    private @Nullable Scrub sample;
    private Publisher.@Nullable Rereading directory;
    private long dueAt;

    Scrubber(ShardSet shards, Publisher publisher, Rewriter rewriter, Lane lane) {
        this.shards = shards;
        loop = shards.loop;
        this.publisher = publisher;
        this.rewriter = rewriter;
        this.lane = lane;
        dueAt = loop.now() + EVERY_NANOS;
    }

    void archiveMoved() {
        directory = null;
    }

    void eachSecond(List<HostedShard> leading) {
        if (loop.now() - dueAt < 0 || !lane.isIdle() || !publisher.isReady()) {
            return;
        }
        dueAt = loop.now() + EVERY_NANOS;
        if (Archiver.leads(shards.get(Shards.DIRECTORY))) {
            readDirectory(directory == null ? publisher.reread() : directory);
        }
        List<ArchiveCertificate> certificates = leading.stream().map(shard -> shard.replica.log().archived())
                .filter(Objects::nonNull).toList();
        sample = sample == null ? Scrub.draw(certificates, loop.platform.random()) : sample;
        if (sample != null) {
            readSample(sample);
        }
    }

    private void readDirectory(Publisher.Rereading pass) {
        directory = pass;
        run(Shards.DIRECTORY, () -> {
            for (int steps = 0; steps < DIRECTORY_STEPS; steps++) {
                if (pass.step()) {
                    return true;
                }
            }
            return false;
        }, () -> directory = null);
    }

    private void readSample(Scrub scrub) {
        int shard = scrub.certificate().statement().shard();
        run(shard, rewriter.<Boolean>watching(shard, () -> {
            scrub.read(shards.histories.objects(shard));
            publisher.publish(scrub.certificate());
            return true;
        }, scrub::place), () -> sample = null);
    }

    /** @param job says whether it has finished */
    private void run(int shard, Supplier<@Nullable Boolean> job, Runnable finished) {
        lane.run(shard, Urgency.UPKEEP, job, result -> {
            if (result == null) {
                dueAt = loop.now() + RETRY_NANOS;
            } else if (result) {
                finished.run();
            }
        });
    }
}
