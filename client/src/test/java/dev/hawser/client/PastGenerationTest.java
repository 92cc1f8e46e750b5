package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.protocol.trust.MembershipProof;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.protocol.trust.TenantProof;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The directory has gone from nodes 1 to 3 to nodes 2 to 4. Nodes 1 and 2, whose keys are in force, sign on. */
class PastGenerationTest extends ClientFixture {
    private static final List<Integer> FOUNDERS = List.of(1, 2, 3);
    private static final List<Integer> PRESENT = List.of(2, 3, 4);
    private static final List<Integer> LIARS = List.of(1, 2);
    private static final Retirements CURRENT = new Retirements(5, 0, Map.of(), Map.of(),
            Map.of(0, FOUNDERS, 1, PRESENT), 1, 5, 0);

    @Test
    void aClientThatHasSeenTheMoveTakesNothingFromThem() {
        ProvenRoutes moved = founding(Retirements.NONE).advance(honest());
        forgeries().forEach(forged -> assertRefused(moved, forged));
    }

    @Test
    void aCurrentProfileTakesNothingFromThemNorTheGenesisAlone() {
        forgeries().forEach(forged -> assertRefused(founding(CURRENT), forged));
        assertRefused(founding(CURRENT), new RoutesProof(null, List.of(), List.of(), null, null));
        assertEquals(List.of(PRESENT), founding(CURRENT).advance(honest()).routes.shards());
    }

    @Test
    void aCurrentProfileRefusesHonestRoutesFromBeforeAShardMoved() {
        RoutesProof old = proof(4, 1, PRESENT, List.of(1), List.of(membershipProof(1, PRESENT)));
        assertEquals(4, founding(CURRENT.withRoutesVersion(0)).advance(old).head.version());
        assertTrue(assertThrows(ProofException.class, () -> founding(CURRENT).advance(old)).getMessage()
                .contains("older than the profile"));
    }

    /** Otherwise a witness with older routes could not be led to these, and would seem to contradict them for good. */
    @Test
    void oneNodeCannotSpoilTheHandoversThatLeadToTrueRoutes() {
        MembershipProof sound = membershipProof(1, PRESENT);
        MembershipProof broken = new MembershipProof(sound.header(), sound.controlEntry(), List.of(sound.header()),
                sound.checkpoint());
        for (List<MembershipProof> spoiled : List.of(List.of(broken), List.<MembershipProof>of())) {
            RoutesProof later = proof(6, 1, PRESENT, PRESENT, spoiled);
            assertThrows(ProofException.class, () -> founding(CURRENT).advance(later));
            assertEquals(6, founding(Retirements.NONE).follow(founding(CURRENT).advance(honest()).advance(later))
                    .version());
        }
    }

    @Test
    void aNodeThatForwardsStartsFromItsOwnDirectory() {
        Reply own = new Reply.RoutesProof(honest().encode());
        Reply forged = new Reply.RoutesProof(forgeries().get(0).encode());
        cluster.members = PRESENT;
        cluster.leader = 3;
        cluster.script = (node, request) -> request instanceof Request.ProveRoutes
                ? forged
                : node == 1 && request instanceof Request.Append ? new Reply.Appended(99, "false", 1) : null;
        SslContext tls = cluster.profile().tls();
        try (HawserClient forwarder = HawserClient.forwarding(cluster.authority.cluster(), () -> tls, () -> own,
                PATIENT.withRoutes(cluster::routes))) {
            assertEquals(1, forwarder.withKey(MockCluster.KEY).append("t", "s", event("a")).version());
        }
        assertFalse(cluster.got(Request.Append.class).contains(1));
    }

    private static void assertRefused(ProvenRoutes held, RoutesProof proof) {
        String why = assertThrows(ProofException.class, () -> held.advance(proof)).getMessage();
        assertTrue(why.contains("handed the directory over"), why);
    }

    private RoutesProof honest() {
        return proof(5, 1, PRESENT, PRESENT, List.of(membershipProof(1, PRESENT)));
    }

    /** Routes in their own name, and in that of a generation which they invent. Each holds for a first-day client. */
    private List<RoutesProof> forgeries() {
        List<RoutesProof> forged = List.of(proof(1000, 0, LIARS, List.of(1), List.of()),
                proof(1000, 7, List.of(1), List.of(1), List.of(membershipProof(7, List.of(1)))));
        forged.forEach(each -> assertEquals(1000, founding(Retirements.NONE).advance(each).head.version()));
        return forged;
    }

    private ProvenRoutes founding(Retirements known) {
        return ProvenRoutes.founding(id(), cluster.authority.genesis.encode(), known);
    }

    private RoutesProof proof(long version, int generation, List<Integer> directory, List<Integer> shard,
            List<MembershipProof> membershipProofs) {
        ClusterMap map = new ClusterMap(version, cluster.map().nodes(), List.of(
                new ClusterMap.Seating(generation, List.of(directory)), new ClusterMap.Seating(0, List.of(shard))));
        DirectoryHead head = new DirectoryHead(version, ClusterMap.digest(map.encode()), 1,
                TenantProof.leaf(Hash.ZERO, "t", MockCluster.SHARDS));
        return new RoutesProof(cluster.authority.genesis.encode(), List.of(), membershipProofs,
                new HeadCertificate(head, generation, cluster.authority.seals(head.digest(id()), directory, 1)),
                map.encode());
    }

    private MembershipProof membershipProof(int target, List<Integer> incoming) {
        Configuration configuration = new Configuration(0, FOUNDERS, target, incoming, false,
                Configuration.nodesOf(FOUNDERS, incoming).stream().map(node -> new Configuration.Member(node, 0, 0))
                        .toList());
        ControlEntry controlEntry = new ControlEntry(configuration, 0, new ElectionCertificate(
                new Ballot(Shards.DIRECTORY, 1, false, 1, 7, LogPosition.origin(id(), Shards.DIRECTORY),
                        new Electorate(0, 0)),
                List.of()));
        Header header = new Header(Shards.DIRECTORY, 1, 1, Hash.ZERO, Hash.ZERO, controlEntry.digest());
        CheckpointBody body = new CheckpointBody(Shards.DIRECTORY, header.position(id()), 0);
        return new MembershipProof(header, controlEntry, List.of(),
                new Checkpoint(body, cluster.authority.seals(body.digest(id()), LIARS, 1)));
    }

    private Hash id() {
        return cluster.authority.genesis.cluster();
    }
}
