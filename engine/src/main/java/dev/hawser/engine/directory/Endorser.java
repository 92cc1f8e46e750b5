package dev.hawser.engine.directory;

import dev.hawser.directory.Endorsements;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.trust.DirectoryHead;

/** At a member of the directory, seals each new head for the leader, until the head has its certificate. */
public final class Endorser {
    private final Loop loop;
    private final Flusher flusher;
    private final DirectoryWriter directoryWriter;
    private long endorsed = -1;
    private long repeatAt;

    public Endorser(Loop loop, Flusher flusher, DirectoryWriter directoryWriter) {
        this.loop = loop;
        this.flusher = flusher;
        this.directoryWriter = directoryWriter;
    }

    public void review() {
        DirectoryHead head = loop.directory.topology().placement(Shards.DIRECTORY).current().contains(loop.self())
                ? loop.directory.newestPendingHead()
                : null;
        if (head != null && (head.version() != endorsed || loop.now() - repeatAt >= 0)) {
            endorsed = head.version();
            repeatAt = loop.now() + loop.timeouts.retry();
            flusher.seal(head.digest(loop.cluster()),
                    seal -> loop.later(() -> directoryWriter.report(Endorsements.report(head, seal))));
        }
    }
}
