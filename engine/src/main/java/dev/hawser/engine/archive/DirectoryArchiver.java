package dev.hawser.engine.archive;

import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.directory.Farewell;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The directory's leader publishes it within seconds of each change, since a restore would bring back a key whose revocation it
 * lacks. For a flush it reads all of it back, since a restore needs every object. On the loop.
 */
final class DirectoryArchiver {
    /** The old store may be down, which is a reason to move. It must still be told once it is back. */
    private static final long MOST_REST_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ShardSet shards;
    private final Loop loop;
    private final Publisher publisher;
    private final Lane lane;
    /** Those that came after the present reading began, those that it is for, and those that only wait for new deltas. */
    private final List<Unarchived.Flush> asked = new ArrayList<>();
    private final List<Unarchived.Flush> served = new ArrayList<>();
    private final List<Unarchived.Flush> read = new ArrayList<>();
    /** It outlasts a failure, so that a store which often fails is still read to the end. */
    private Publisher.@Nullable Rereading rereading;
    private boolean reading;
    private boolean publishing;
    private @Nullable Farewell farewell;
    private final List<Notice> notices = new ArrayList<>();

    DirectoryArchiver(ShardSet shards, Publisher publisher, Lane lane) {
        this.shards = shards;
        loop = shards.loop;
        this.publisher = publisher;
        this.lane = lane;
    }

    void flush(Unarchived.Flush flush) {
        asked.add(flush);
        proceed();
    }

    /** Refuses the flushes, which were about another store or another leader. */
    void startOver() {
        for (List<Unarchived.Flush> flushes : List.of(asked, served, read)) {
            flushes.forEach(flush -> Archiver.refuse(flush.done()));
            flushes.clear();
        }
        rereading = null;
    }

    void proceed() {
        HostedShard directory = shards.get(Shards.DIRECTORY);
        if (!Archiver.leads(directory)) {
            startOver();
        }
        Farewell owed = publisher.farewell();
        if (owed != null && !owed.equals(farewell)) {
            farewell = owed;
            notices.clear();
            notices.add(new Notice("old", owed::give));
            notices.add(new Notice("new",
                    () -> publisher.publishDirectory().putArrival(owed.order, loop.platform.random())));
        }
        if (publisher.isReady()) {
            notices.forEach(Notice::giveIfDue);
        }
        read.removeIf(flush -> publisher.version() >= flush.index() && flush.done().complete(null));
        if (directory == null || !directory.replica.leads() || !publisher.isReady()) {
            return;
        }
        if (!publishing && publisher.version() < loop.directory.version()) {
            publishing = true;
            lane.run(Shards.DIRECTORY, Urgency.BLOCKING, publisher::publishDirectory, _ -> publishing = false);
        }
        if (rereading == null && !asked.isEmpty()) {
            served.addAll(asked);
            asked.clear();
            rereading = publisher.reread();
        }
        if (rereading != null && !reading) {
            readBack(rereading);
        }
    }

    /** Tells one of its two places of a move. Every node does, since any may stop first. */
    private final class Notice {
        private final String whose;
        private final Runnable give;
        private long dueAt = loop.now();
        private long restNanos;
        private boolean isRunning;

        Notice(String whose, Runnable give) {
            this.whose = whose;
            this.give = give;
        }

        void giveIfDue() {
            if (isRunning || loop.now() - dueAt < 0) {
                return;
            }
            isRunning = true;
            loop.platform.offloadArchive(() -> {
                try {
                    give.run();
                    loop.post(() -> notices.remove(this));
                } catch (StoreException failure) {
                    loop.post(() -> failed(failure));
                }
            });
        }

        private void failed(StoreException failure) {
            if (restNanos == 0) {
                loop.platform.log(
                        "the archive's " + whose + " place has yet to be told of the move: " + failure.getMessage());
            }
            restNanos = Math.clamp(2 * restNanos, TimeUnit.SECONDS.toNanos(1), MOST_REST_NANOS);
            dueAt = loop.now() + restNanos;
            isRunning = false;
        }
    }

    private void readBack(Publisher.Rereading pass) {
        reading = true;
        lane.run(Shards.DIRECTORY, Urgency.REDUNDANCY, () -> pass.step() ? pass : null, () -> pass.equals(rereading),
                done -> {
                    reading = false;
                    if (done != null) {
                        read.addAll(served);
                        served.clear();
                        rereading = null;
                        proceed();
                    }
                });
    }
}
