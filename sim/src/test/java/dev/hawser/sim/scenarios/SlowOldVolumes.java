package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.sim.world.World;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The world's store, but that it is slow to give a volume which is no longer new. So archiving keeps up, and trims do not. */
final class SlowOldVolumes implements ObjectStore {
    long delayNanos;
    private final World world;
    private final Map<String, Long> writtenAt = new HashMap<>();

    SlowOldVolumes(World world, long delayNanos) {
        this.world = world;
        this.delayNanos = delayNanos;
    }

    @Override
    public void put(String name, Content content) {
        writtenAt.putIfAbsent(name, world.scheduler.now());
        world.archive.put(name, content);
    }

    @Override
    public byte[] get(String name, long offset, int length) {
        delay(name);
        return world.archive.get(name, offset, length);
    }

    @Override
    public InputStream open(String name, long offset) {
        delay(name);
        return world.archive.open(name, offset);
    }

    @Override
    public List<Item> list(String folder, String after) {
        return world.archive.list(folder, after);
    }

    private void delay(String name) {
        if (name.endsWith("-0") && world.scheduler.now() - writtenAt.getOrDefault(name, 0L) > 2 * SECOND) {
            world.machine(1).boot().sleep(delayNanos);
        }
    }
}
