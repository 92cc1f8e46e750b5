package dev.hawser.engine.archive;

import dev.hawser.archive.shard.ReadBack;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.quorum.ArchiveStatement;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads back the volume that follows an entry, or the next few if the log does not give that one's certificate. Off the loop. */
final class NextVolume implements Supplier<@Nullable Certified> {
    private final ReadBackPass.Shared shared;
    private final Certified newest;
    private final long after;
    private final long searched;
    private @Nullable Certified target;
    private @Nullable ReadBack volumes;
    private VolumeBuffer buffer = new VolumeBuffer();

    /** @param searched an index before the volume's certificate, or 0. After a backlog that lies far past its volume. */
    NextVolume(ReadBackPass.Shared shared, Certified newest, long after, long searched) {
        this.shared = shared;
        this.newest = newest;
        this.after = after;
        this.searched = searched;
    }

    @Override
    public @Nullable Certified get() {
        if (volumes == null) {
            target = newest.firstSoundThrough(shared.set().loop.store, after + 1, searched);
            ArchiveStatement statement = target.certificate().statement();
            buffer = Objects.requireNonNullElse(shared.buffers().poll(), buffer);
            volumes = new ReadBack(shared.set().histories.objects(statement.shard()), statement.base(), after,
                    statement.end().index(), newest.certificate().statement().base(), buffer);
        }
        if (!volumes.step()) {
            return null;
        }
        shared.buffers().add(buffer);
        return target;
    }
}
