package dev.hawser.sim.scenarios;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.engine.Engine;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Shape;
import java.util.List;
import org.junit.jupiter.api.Test;

class BusyDirectoryTest {
    @Test
    void itsStateIsCertifiedWhileManyOrdersWait() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            s.settle();
            Engine leader = s.network.running().stream().map(Boot::engine)
                    .filter(engine -> engine.replica(Shards.DIRECTORY).takesProposals()).findFirst().orElseThrow();
            for (int i = 1; i <= 200; i++) {
                Id128 id = new Id128(7, i);
                var _ = leader.submit(s.operator
                        .sign(new SignedCommand(id, "", 0, List.of(new Change.CreateTenant("new" + i, id, 1, 0)))));
            }
            Directory directory = leader.directory();
            s.until("most are applied", () -> directory.tenantCount() >= 150);
            HeadCertificate certificate = RoutesProof
                    .decode(((Reply.RoutesProof) directory.prover().routes(Request.ProveRoutes.NOTHING)).proof())
                    .certificate();
            assertTrue(certificate.head().tenants() >= 100, certificate.head().toString());
        });
    }
}
