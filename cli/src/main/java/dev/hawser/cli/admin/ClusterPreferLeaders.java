package dev.hawser.cli.admin;

import dev.hawser.cli.support.CliException;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code cluster prefer-leaders}. */
@Command(description = "Have shards led from the zones where their callers are.")
public final class ClusterPreferLeaders extends AdminCommand {
    record Result(List<String> preferLeaders, long shardsElsewhere) {}

    @Parameters(paramLabel = "ZONE", description = "The zones, the best first. With none, every zone leads again.")
    private List<String> names = new ArrayList<>();

    @Override
    protected void run(Admin admin) throws InterruptedException {
        LeaderZones zones = new LeaderZones(List.copyOf(names));
        Topology topology = admin.directory().topology();
        String problem = zones.problem(topology);
        if (problem != null) {
            throw CliException.failed(problem);
        }
        admin.awaitSpread(admin.order(List.of(new Change.PreferLeaders(zones))));
        if (names.isEmpty()) {
            printRow(new Result(names, 0), "No zone is preferred. Leaders will spread over all zones again.");
            return;
        }
        long elsewhere = topology.shards().filter(shard -> shard != Shards.DIRECTORY && topology.placement(shard)
                .target().stream().noneMatch(node -> names.contains(topology.node(node).spec().zone()))).count();
        printRow(new Result(names, elsewhere),
                "Leaders are preferred in " + zones.describe() + ". `hawser status` shows how many have moved there."
                        + (elsewhere == 0 ? "" : " Shards with no member there stay as they are: " + elsewhere + "."));
    }
}
