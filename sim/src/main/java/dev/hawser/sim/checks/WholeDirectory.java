package dev.hawser.sim.checks;

import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.directory.Directory;
import dev.hawser.peer.message.Delta;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.World;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** A node that started from the directory's base comes to store every delta, and they lead from the genesis to its state. */
final class WholeDirectory extends Check {
    private static final long PATIENCE = 60 * SECOND;

    WholeDirectory(World world) {
        super(world, "whole directory");
    }

    @Override
    public void finished() {
        for (Boot boot : world.network.running()) {
            if (boot.startedFromBase()
                    && !history.directory().topology().node(boot.node()).removed()) {
                long deadline = world.scheduler.now() + PATIENCE;
                while (boot.isAlive() && !state(replayed(boot)).equals(state(boot.engine().directory()))) {
                    require(world.scheduler.now() < deadline, () -> boot + " has " + state(boot.engine().directory())
                            + ", and its deltas give " + state(replayed(boot)));
                    world.scheduler.run(SECOND);
                }
            }
        }
    }

    private Directory replayed(Boot boot) {
        Directory directory = new Directory(world.keys.genesis());
        IntStream.range(0, boot.store().directoryRecordCount()).mapToObj(boot.store()::directoryRecord)
                .filter(Objects::nonNull).map(note -> WireReader.whole(note, in -> Delta.read(world.cluster(), in)))
                .sorted(Comparator.comparingLong(delta -> delta.entries().getFirst().index()))
                .forEach(directory::apply);
        return directory;
    }

    private static List<Object> state(Directory directory) {
        WireWriter topology = new WireWriter();
        directory.topology().write(topology);
        return Arrays.asList(directory.position(), directory.level(), directory.archive(), directory.eras(),
                Arrays.hashCode(topology.toBytes()), directory.tenants(), directory.credentials(), directory.audit(),
                directory.grants(), directory.newestPendingHead(), directory.prover().confirm(0));
    }
}
