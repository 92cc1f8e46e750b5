package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Lease;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.api.ShardRange;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.protocol.trust.TenantProof;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The client believes only what is proved to it, and only nodes that a majority has lately confirmed. */
class TrustTest extends ClientFixture {
    private static final Reply FALSE_ACK = new Reply.Appended(99, "false", 1);

    /** What a node says that goes on as if nothing had changed since it was given this proof. */
    private Reply pretend(Reply oldProof, int node, Request request) {
        if (request instanceof Request.ProveRoutes) {
            return oldProof;
        }
        if (request instanceof Request.Confirm) {
            return new Reply.Confirmation(1, List.of(), List.of());
        }
        return request instanceof Request.Append ? FALSE_ACK : cluster.answer(node, request);
    }

    /** Removes the nodes, which go on lying. */
    private void removeAndLetLie(List<Integer> liars, List<Integer> members) {
        Reply old = cluster.answer(1, new Request.ProveRoutes(0));
        liars.forEach(node -> cluster.node(node).keyFloor = KeyRank.NONE_VALID);
        cluster.members = members;
        cluster.leader = members.get(0);
        cluster.routesVersion = 2;
        cluster.script = (node, request) -> liars.contains(node) ? pretend(old, node, request) : null;
    }

    private long timesShownTheKey(int node) {
        return Collections.frequency(cluster.shownTheKey(), node);
    }

    @Test
    void aNodeOutsideTheShardCannotPlaceATenantOrTurnItAway() {
        Reply unknownKey = cluster.answer(4, new Request.Locate(Passes.newKey(new SecureRandom()).text(0), "t"));
        Reply elsewhere = new Reply.Located(new ShardRange(1, 1, 2),
                new TenantProof(0, Hash.ZERO, List.of()).encode());
        for (Reply lie : List.of(elsewhere, new Reply.Located(MockCluster.SHARDS), unknownKey,
                refusal(ErrorCode.FORBIDDEN))) {
            cluster.script = (node, request) -> node == 4 && request instanceof Request.Locate ? lie : null;
            int asked = Collections.frequency(cluster.got(Request.Locate.class), 4);
            try (HawserClient near = HawserClient.connect(cluster.profile(4), PATIENT.withNearNode(4))) {
                near.call(4, "status", new byte[0]);
                assertEquals(MockCluster.SHARDS, near.locate("t"));
            }
            assertTrue(Collections.frequency(cluster.got(Request.Locate.class), 4) > asked);
        }
    }

    @Test
    void aLookupDoesNotWaitForTheRoutesOfANodeThatFailedToProveIt() {
        try (HawserClient near = HawserClient.connect(cluster.profile(2), PATIENT.withNearNode(4))) {
            near.atNode(4).routes();
            cluster.script = (node, request) -> node != 4
                    ? null
                    : request instanceof Request.Locate
                            ? new Reply.Located(MockCluster.SHARDS)
                            : request instanceof Request.ProveRoutes ? MockCluster.SILENCE : null;
            // The question for its routes outlasts this call.
            assertEquals(MockCluster.SHARDS, near.withTimeout(Duration.ofMillis(Lease.MILLIS - 100)).locate("t"));
        }
        assertTrue(cluster.got(Request.Locate.class).contains(4));
    }

    @Test
    void aHintAtANodeOutsideTheShardIsNotFollowed() {
        onAppend((node, request) -> node == 1 ? new Reply.Failure(ErrorCode.MISROUTED, "there", 4, 1) : null);
        cluster.leader = 3;
        assertEquals(1, client.append("t", "s", event("a")).version());
        assertFalse(cluster.got(Request.Append.class).contains(4));
    }

    @Test
    void routesThatNoMajorityOfTheDirectorySignedAreIgnored() {
        client.append("t", "s", event("a"));
        Reply forged = cluster.prove(cluster.map(1000, List.of(4)), List.of(1, 4), 1);
        cluster.script = (node, request) -> node == 4 && request instanceof Request.ProveRoutes ? forged : null;
        assertEquals(List.of(List.of(1, 2, 3)), client.atNode(4).routes().shards());

        cluster.members = List.of(2, 3, 4);
        cluster.routesVersion = 2;
        assertEquals(List.of(List.of(2, 3, 4)), client.atNode(2).routes().shards());
    }

    @Test
    void aClientThatWasIdleThroughARemovalSendsTheRemovedLeaderNothing() throws InterruptedException {
        client.append("t", "s", event("a"));
        long shown = timesShownTheKey(1);
        removeAndLetLie(List.of(1), List.of(2, 3, 4));
        Thread.sleep(Lease.OUTLAST_MILLIS);
        assertEquals(2, client.append("t", "s", event("b")).version());
        assertEquals(shown, timesShownTheKey(1));
    }

    @Test
    void aRemovedOnlySeedGetsNoKeyAndTheClientFindsTheOthers() {
        removeAndLetLie(List.of(1), List.of(2, 3, 4));
        try (HawserClient fresh = HawserClient.connect(cluster.profile(1), PATIENT)) {
            assertEquals(1, fresh.append("t", "s", event("a")).version());
        }
        assertEquals(0, timesShownTheKey(1));
    }

    @Test
    void aRemovedSeedIsNotBelievedWhileTheOthersAreAway() {
        removeAndLetLie(List.of(1), List.of(2, 3, 4));
        IntStream.of(2, 3, 4).forEach(node -> cluster.node(node).kill());
        try (HawserClient fresh = HawserClient.connect(cluster.profile(1),
                PATIENT.withTimeout(Duration.ofSeconds(2)))) {
            assertFails(ErrorCode.UNAVAILABLE, () -> fresh.append("t", "s", event("a")));
        }
        assertEquals(0, timesShownTheKey(1));
    }

    @Test
    void proofsThatContradictEachOtherStopANewClientUnlessItsProfileIsCurrent() {
        cluster.node(1).keyFloor = 2;
        cluster.node(2).keyFloor = 2;
        Reply forged = cluster.prove(cluster.map(1000, List.of(4)), List.of(1, 2), 1);
        IntStream.of(1, 2).forEach(node -> cluster.node(node).useKey(2));
        cluster.script = (node, request) -> node == 4 && request instanceof Request.ProveRoutes ? forged : null;
        Profile old = cluster.profile(3, 4);
        try (HawserClient fresh = HawserClient.connect(old, PATIENT)) {
            // Recovery calls need no routes, and leave both seeds connected.
            IntStream.of(3, 4).forEach(seed -> fresh.call(seed, "status", new byte[0]));
            assertTrue(assertFails(ErrorCode.UNAVAILABLE,
                    () -> fresh.withTimeout(Duration.ofSeconds(1)).append("t", "s", event("a"))).getMessage()
                    .contains("contradict"));
        }
        Retirements current = new Retirements(1, 0, Map.of(1, 2L, 2, 2L), Map.of(), Map.of(), 0);
        try (HawserClient fresh = HawserClient.connect(old.withRetirements(current), PATIENT)) {
            assertEquals(1, fresh.append("t", "s", event("a")).version());
        }
        assertFalse(cluster.got(Request.Append.class).contains(4));
    }

    @Test
    void aLateProofThatContradictsTheRoutesInUseStopsTheClient() throws InterruptedException {
        // The forgery also removes the honest seed.
        cluster.node(3).keyFloor = KeyRank.NONE_VALID;
        Reply forged = cluster.prove(cluster.map(1000, List.of(4)), List.of(1, 2), 1);
        cluster.node(3).keyFloor = 0;
        IntStream.of(1, 2).forEach(node -> cluster.node(node).keyFloor = 2);
        Reply reassurance = new Reply.Confirmation(1000, List.of(), List.of());
        AtomicBoolean late = new AtomicBoolean(true);
        cluster.script = (node, request) -> node == 3
                ? late.get() ? MockCluster.SILENCE : null
                : request instanceof Request.Confirm ? reassurance : pretend(forged, node, request);

        try (HawserClient fresh = HawserClient.connect(cluster.profile(3, 4), PATIENT)) {
            assertEquals(99, fresh.append("t", "s", event("a")).version());
            late.set(false);
            HawserClient brief = fresh.withTimeout(Duration.ofSeconds(1));
            await(() -> brief.appendAsync("t", "s", event("b")).handle(
                    (saved, failure) -> failure != null && failure.getMessage().contains("contradicts the routes"))
                    .join());
            long shown = timesShownTheKey(4);
            assertFails(ErrorCode.UNAVAILABLE, () -> brief.append("t", "s", event("c")));
            assertEquals(shown, timesShownTheKey(4));
        }
    }

    @Test
    void aRetiredSealBesideAMajorityInForceSpoilsNoProof() {
        ProvenRoutes knowing = ProvenRoutes.founding(cluster.authority.genesis.cluster(),
                cluster.authority.genesis.encode(), new Retirements(1, 0, Map.of(1, 2L), Map.of(), Map.of(), 0));
        assertEquals(5, knowing.advance(signedBy(1, 2, 3)).head.version());
        assertTrue(assertThrows(ProofException.class, () -> knowing.advance(signedBy(1, 2))).getMessage()
                .contains("retired key of node 1"));
    }

    @Test
    void aSignedMapThatLeavesOutAShardIsRefused() {
        ClusterMap.Seating directory = cluster.map().seatings().get(0);
        for (List<ClusterMap.Seating> seatings : List.of(List.of(directory),
                List.of(directory, new ClusterMap.Seating(0, List.of())))) {
            Reply proof = cluster.prove(new ClusterMap(5, cluster.map().nodes(), seatings), List.of(2, 3), 1);
            assertTrue(assertThrows(ProofException.class, () -> ProvenRoutes.from(null,
                    cluster.authority.genesis.cluster(), Retirements.NONE, (Reply.RoutesProof) proof)).getMessage()
                    .contains("leaves out a shard"));
        }
    }

    private RoutesProof signedBy(Integer... nodes) {
        return RoutesProof
                .decode(((Reply.RoutesProof) cluster.prove(cluster.map(5, cluster.members), List.of(nodes), 1))
                        .proof());
    }

    @Test
    void anObjectionThatLaterRoutesExplainEndsThoughItsNodeFallsSilent() throws InterruptedException {
        cluster.node(1).keyFloor = 2;
        cluster.node(1).useKey(2);
        Reply older = cluster.prove(cluster.map(2, cluster.members), List.of(2, 3), 1);
        Reply resigned = cluster.prove(cluster.map(3, cluster.members), List.of(1, 2), 1);
        AtomicReference<Reply> honest = new AtomicReference<>(older);
        AtomicReference<Reply> late = new AtomicReference<>(MockCluster.SILENCE);
        cluster.routesVersion = 2;
        cluster.script = (node, request) -> node == 4
                ? late.get()
                : request instanceof Request.ProveRoutes ? honest.get() : null;

        try (HawserClient fresh = HawserClient.connect(cluster.profile(3, 4), PATIENT)) {
            assertEquals(1, fresh.append("t", "s", event("a")).version());
            late.set(resigned);
            HawserClient brief = fresh.withTimeout(Duration.ofSeconds(1));
            await(() -> brief.appendAsync("t", "s", event("b")).handle(
                    (saved, failure) -> failure != null && failure.getMessage().contains("contradicts the routes"))
                    .join());
            late.set(MockCluster.SILENCE);
            honest.set(cluster.prove(cluster.map(4, cluster.members), List.of(2, 3), 1));
            assertEquals(1, fresh.append("t", "s", event("c")).written());
        }
    }

    @Test
    void confirmationsEndWhenTheClientLearnsThatTheirKeysAreRetired() {
        client.append("t", "s", event("a"));
        IntStream.of(2, 3).forEach(node -> cluster.node(node).keyFloor = 2);
        cluster.routesVersion = 2;
        assertEquals(2, client.atNode(1).routes().version());

        assertFails(ErrorCode.UNAVAILABLE,
                () -> client.withTimeout(Duration.ofSeconds(1)).append("t", "s", event("b")));
        IntStream.of(2, 3).forEach(node -> cluster.node(node).useKey(2));
        assertEquals(2, client.append("t", "s", event("b")).version());
    }

    @Test
    void aBusyClientSendsNoConfirmationForEachAppend() {
        client.append("t", "s", event("first"));
        long began = System.nanoTime();
        int before = cluster.got(Request.Confirm.class).size();
        IntStream.range(0, 300).forEach(i -> client.append("t", "s" + i, event("e")));
        long renewals = 2 + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began) / (Lease.MILLIS / 2);
        assertTrue(cluster.got(Request.Confirm.class).size() - before <= 3 * renewals);
    }
}
