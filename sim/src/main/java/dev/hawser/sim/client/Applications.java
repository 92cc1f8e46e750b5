package dev.hawser.sim.client;

import dev.hawser.api.Retirements;
import dev.hawser.directory.Directory;
import dev.hawser.sim.checks.Confinement;
import dev.hawser.sim.world.World;
import java.util.List;

/** Opens the nodes' client ports, and starts programs that use the real client. */
public final class Applications {
    public final Liars liars;
    private final World world;
    private final ClientPorts ports;
    private int started;

    public Applications(World world) {
        this.world = world;
        liars = new Liars(world);
        ports = new ClientPorts(world, liars);
        world.watch(new Confinement(world, liars.expiries));
    }

    /** What a profile that is written now knows. */
    public Retirements currentProfile() {
        Directory directory = world.history.directory();
        return directory.topology().retirements(directory.version());
    }

    public Application start(List<Integer> seeds, Retirements profile, double clockRate) {
        return new Application(new SimulatedIo(world, ports, "app" + ++started, clockRate), liars, seeds, profile);
    }
}
