package dev.hawser.engine.archive;

import dev.hawser.engine.flow.ArchivePace;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.ShardSet;
import java.util.Map;

/** Tells the node's {@link ArchivePace} how far archiving and trims are behind, and raises the alarm while appends wait for it. On the loop. */
final class AppendPacer {
    /** A backlog may grow by this part of the log that a disk could keep. It grows as much again, and a node holds those of several leaders. */
    private static final int SLACK_PARTS = 16;
    private static final int LEAST_SLACK_VOLUMES = 4;
    private static final String BEHIND = "archiving cannot keep up, so this node slows appends to its pace;"
            + " give it and its peers more cores or a quicker store";

    private final Loop loop;
    private final ShardSet shards;
    private final TrimSchedule trimming;
    private final ArchivePace pace;

    AppendPacer(ShardSet shards, TrimSchedule trimming) {
        loop = shards.loop;
        this.shards = shards;
        this.trimming = trimming;
        pace = shards.fairQueue.archivePace;
    }

    void onArchived(long bytes) {
        pace.archived(bytes, loop.now());
    }

    /** @param led by shard, the backlog of each that this node leads */
    void eachSecond(Map<Integer, Unarchived> led) {
        long volumeBytes = Lanes.volumeBytes(loop.settings);
        long due = 0;
        long stuck = 0;
        for (var each : led.entrySet()) {
            // A shard that keeps up has one volume under way, and one that fills.
            long bytes = Math.max(0,
                    each.getValue().look.size().bytes() - (trimming.isOverdue(each.getKey()) ? 0 : 2 * volumeBytes));
            due += bytes;
            stuck += each.getValue().isStuck() ? bytes : 0;
        }
        long leastSlack = Math.max(LEAST_SLACK_VOLUMES * volumeBytes, loop.settings.queueBytes());
        pace.setRoom(trimming.filling.leastRoom());
        pace.review(due, stuck, Math.max(leastSlack, trimming.mostKept() / SLACK_PARTS),
                shards.histories.health.hasOutage(), loop.now());
        if (!pace.holdsBack(loop.now())) {
            loop.mended(BEHIND);
        } else if (!loop.alarms().contains(BEHIND)) {
            loop.alarm(BEHIND);
        }
    }
}
