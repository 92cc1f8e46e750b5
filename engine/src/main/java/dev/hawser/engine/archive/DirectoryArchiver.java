package dev.hawser.engine.archive;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.ArchiveLocation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The directory's leader publishes it within seconds of each change, since a restore would bring back a key whose revocation it
 * lacks. For a flush it reads all of it back, since a restore needs every object. On the loop.
 */
final class DirectoryArchiver {
    /** The old store may be gone, which is a reason to move. */
    private static final int FAREWELL_TRIES = 5;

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
    private @Nullable ArchiveLocation place;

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
        ArchiveLocation left = place;
        place = loop.directory.archive();
        ObjectStore former = loop.platform.archive() == null ? null : loop.platform.formerArchive();
        if (left != null && !left.isSamePlaceAs(place) && former != null && directory != null && publisher.isReady()) {
            sayFarewell(former, left, FAREWELL_TRIES);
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

    /** Every member of the directory does, since any may stop first. */
    private void sayFarewell(ObjectStore former, ArchiveLocation left, int tries) {
        loop.platform.offloadArchive(() -> {
            try {
                publisher.publishFarewell(former, left);
            } catch (StoreException failure) {
                loop.post(() -> {
                    if (tries > 1) {
                        sayFarewell(former, left, tries - 1);
                    } else {
                        loop.platform
                                .log("the archive's old place has not been told of the move: " + failure.getMessage());
                    }
                });
            }
        });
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
