package dev.hawser.node.operations;

import dev.hawser.api.Reply;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.engine.Engine;
import dev.hawser.engine.directory.Farewell;
import dev.hawser.wire.WireReader;

/** Lets the command wait until the place that the archive has left has a sign of the move. */
public final class ArchiveMoveOperations {
    /** Its body is a version of the directory that has the move. */
    public static final String TELL_OLD_PLACE = "archive-tell-old-place";

    private ArchiveMoveOperations() {}

    static void register(Engine engine, Operations operations) {
        operations.registerForAdmins(TELL_OLD_PLACE,
                (_, call) -> tell(engine, WireReader.whole(call.body(), WireReader::number)));
    }

    private static Reply tell(Engine engine, long version) {
        Directory directory = engine.directory();
        if (directory.version() < version) {
            return Reply.Failure.ofTheArchive("this node has yet to hear of the move");
        } else if (directory.level() >= Build.FIFTH_LEVEL && !directory.isArchiveMoving()) {
            return new Reply.Result(new byte[0]);
        }
        Farewell farewell = engine.farewell().join().orElse(null);
        if (farewell == null) {
            return Reply.Failure.ofTheArchive("this node has restarted, or is still catching up");
        }
        try {
            farewell.give();
            return new Reply.Result(new byte[0]);
        } catch (StoreException failure) {
            return Reply.Failure.ofTheArchive(String.valueOf(failure.getMessage()));
        }
    }
}
