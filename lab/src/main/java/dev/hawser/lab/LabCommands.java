package dev.hawser.lab;

import dev.hawser.cli.Commands;
import dev.hawser.cli.Commands.Route;
import dev.hawser.lab.bench.BenchCommand;
import dev.hawser.lab.bench.MergeCommand;
import dev.hawser.lab.bench.PrepareCommand;
import dev.hawser.lab.bench.features.FeaturesCommand;
import dev.hawser.lab.demo.DemoCommand;
import dev.hawser.lab.torture.TortureCheckCommand;
import dev.hawser.lab.torture.TortureCommand;
import dev.hawser.lab.torture.TortureLoadCommand;
import java.util.List;

/** Adds the rigs to the {@code hawser} command. */
public final class LabCommands implements Commands.Extension {
    @Override
    public void addTo(List<Route> routes) {
        routes.addFirst(new Route("demo", DemoCommand.class));
        routes.add(new Route("bench", BenchCommand.class));
        routes.add(new Route("bench prepare", PrepareCommand.class));
        routes.add(new Route("bench merge", MergeCommand.class));
        routes.add(new Route("bench features", FeaturesCommand.class));
        routes.add(new Route("torture", TortureCommand.class));
        routes.add(new Route("torture load", TortureLoadCommand.class));
        routes.add(new Route("torture check", TortureCheckCommand.class));
    }
}
