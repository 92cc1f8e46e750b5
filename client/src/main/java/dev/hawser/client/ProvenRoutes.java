package dev.hawser.client;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Retirements;
import dev.hawser.client.trust.Rounds;
import dev.hawser.client.trust.SignedRoutes;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.protocol.trust.Founding;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.protocol.trust.MembershipProof;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.protocol.trust.TrustChain;
import dev.hawser.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A map of the cluster that follows from its id: by the genesis alone, or by a certificate of the directory's members.
 * It may be old. Whether a node in it is still a member is for {@link Rounds} to find out. Immutable.
 */
final class ProvenRoutes implements SignedRoutes<ProvenRoutes> {
    /** Nothing in a proof says that a restore has replaced the old cluster, and a profile is refreshed after that in any case. */
    private static final String OTHER_ERA = "it is from a restore that the profile does not know of";

    final DirectoryHead head;
    final ClusterMap map;
    final Reply.Routes routes;
    /** What the profile and every proof so far have shown, which no later proof may contradict. */
    final Retirements known;
    private final Hash cluster;
    private final VerifyingKey firstAuthority;
    private final RoutesProof evidence;
    /** Shared by all routes that follow from one founding. */
    private final RecentSteps steps;
    private volatile int @Nullable [] firstAlike;

    private ProvenRoutes(Hash cluster, VerifyingKey firstAuthority, DirectoryHead head, ClusterMap map,
            Retirements known, RoutesProof evidence, RecentSteps steps) {
        this.steps = steps;
        this.evidence = evidence;
        this.cluster = cluster;
        this.firstAuthority = firstAuthority;
        this.head = head;
        this.map = map;
        this.known = known;
        routes = map.routes(head.version());
    }

    /** The routes at the genesis. Throws {@link ProofException} unless it is this cluster's. */
    static ProvenRoutes founding(Hash cluster, byte[] genesis, Retirements fromProfile) {
        Founding founding = Founding.of(cluster, genesis);
        ClusterMap map = founding.map();
        return new ProvenRoutes(cluster, founding.authority(),
                new DirectoryHead(0, ClusterMap.digest(map.encode()), 0, Hash.ZERO), map,
                learn(fromProfile, map, List.of(), List.of()), new RoutesProof(null, List.of(), List.of(), null, null),
                new RecentSteps());
    }

    /** See {@link SignedRoutes.Proof}. */
    static ProvenRoutes from(@Nullable ProvenRoutes base, Hash cluster, Retirements fromProfile,
            Reply.RoutesProof reply) {
        try {
            if (base != null) {
                return base.steps.take(base, ByteBuffer.wrap(reply.proof()),
                        () -> base.advance(RoutesProof.decode(reply.proof())));
            }
            RoutesProof proof = RoutesProof.decode(reply.proof());
            return founding(cluster, Objects.requireNonNullElse(proof.genesis(), new byte[0]), fromProfile)
                    .advance(proof);
        } catch (MalformedException e) {
            throw new ProofException(Objects.requireNonNull(e.getMessage()));
        }
    }

    @Override
    public long version() {
        return head.version();
    }

    @Override
    public ClusterMap map() {
        return map;
    }

    /** The first shard, in the order of their ordinals, that has the same members in each generation. */
    int firstAlike(int shard) {
        int[] first = firstAlike;
        if (first == null) {
            // The directory is like no other, since its members also confirm nodes that they do not seat.
            Map<List<Set<Integer>>, Integer> seen = new HashMap<>();
            first = IntStream.range(Shards.DIRECTORY, map.shardCount()).map(each -> each == Shards.DIRECTORY
                    ? each
                    : seen.computeIfAbsent(map.seating(each).generations().stream().map(Set::copyOf).toList(),
                            members -> each))
                    .toArray();
            firstAlike = first;
        }
        return first[Shards.ordinal(shard)];
    }

    @Override
    public ProvenRoutes follow(ProvenRoutes later) {
        RoutesProof given = later.evidence;
        ProvenRoutes next = later.version() == version()
                ? this
                : steps.take(this, later, () -> advance(new RoutesProof(null, given.successions(),
                        given.membershipProofs(), given.certificate(), later.map.encode())));
        ProofException.require(next.head.equals(later.head), "two heads have one version");
        return next;
    }

    /**
     * The later of these routes and the proof's. Throws {@link ProofException} if the proof claims to be later and
     * does not hold, or rests on a key that is known to be retired.
     */
    ProvenRoutes advance(RoutesProof proof) {
        HeadCertificate certificate = proof.certificate();
        if (certificate == null || certificate.head().version() <= head.version()) {
            // The genesis names members too, who may have handed over long before the profile was written.
            requireNotSuperseded(map.seating(Shards.DIRECTORY).settled());
            requireNotOlder(map);
            return this;
        }
        TrustChain chain = new TrustChain(cluster, firstAuthority, proof.successions(), known.authorityKeys(),
                PortableEd25519::verifier);
        List<VerifyingKey> authorities = chain.authorities();
        known.authorityKeys().forEach((epoch, key) -> ProofException.require(
                epoch >= authorities.size() || key.equals(authorities.get(epoch).bits().toString()),
                "it names another authority " + epoch));
        ProofException.require(known.authorityKeys().isEmpty() || chain.eraEpoch() == 0 || known.authorityKeys()
                .keySet().stream().anyMatch(epoch -> epoch >= chain.eraEpoch() && epoch < authorities.size()),
                OTHER_ERA);
        requireNotSuperseded(certificate.generation());
        TrustChain.Generation signers = signers(chain, certificate.generation(), proof.membershipProofs());
        requireMajorityInForce(signers, certificate.seals());
        DirectoryHead next = certificate.head();
        chain.requireMajority(signers.voters(), certificate.seals(), next.digest(cluster), "the directory's head");
        ClusterMap nextMap = map;
        if (!next.map().equals(head.map())) {
            byte[] encoded = proof.map();
            if (encoded == null || !ClusterMap.digest(encoded).equals(next.map())) {
                throw new ProofException("its map is not the one that the directory signed");
            }
            nextMap = ClusterMap.decode(encoded);
            // Retired keys can sign anything.
            ProofException.require(nextMap.shardCount() >= map.shardCount()
                    && nextMap.seatings().stream().noneMatch(seating -> seating.generations().isEmpty()),
                    "its map leaves out a shard");
        }
        requireNotOlder(nextMap);
        // Later successions are not taken: only those that led to a signature are confirmed by the directory.
        int used = certificate.seals().stream()
                .filter(seal -> isInForce(seal) && signers.voters().contains(seal.node()))
                .mapToInt(seal -> KeyRank.authority(seal.signer().rank())).max().orElse(0);
        int taken = Math.min(Math.max(used, chain.eraEpoch()) + 1, authorities.size());
        return new ProvenRoutes(cluster, firstAuthority, next, nextMap,
                learn(known, nextMap, authorities.subList(0, taken), List.of(signers)),
                new RoutesProof(null, proof.successions(), handoversTo(signers, chain, proof), certificate, null),
                steps);
    }

    /**
     * The whole way from the genesis, though these routes may have needed none of it. Older routes {@link #follow} by it,
     * so one node that could spoil it would make honest witnesses seem to contradict each other.
     */
    private List<MembershipProof> handoversTo(TrustChain.Generation signers, TrustChain chain, RoutesProof proof) {
        HeadCertificate held = evidence.certificate();
        if (signers.number() == (held == null ? 0 : held.generation())) {
            return evidence.membershipProofs();
        }
        TrustChain.Generation reached = new TrustChain.Generation(0,
                Objects.requireNonNull(known.directoryMembers().get(0)));
        for (MembershipProof membershipProof : proof.membershipProofs()) {
            reached = chain.follow(reached, membershipProof);
        }
        ProofException.require(reached.number() == signers.number() && reached.voters().containsAll(signers.voters())
                && signers.voters().containsAll(reached.voters()),
                "it does not show who directory generation " + signers.number() + " are");
        return proof.membershipProofs();
    }

    /** A handover to a generation that is not yet known was made after all that is known, so by keys in force. */
    private TrustChain.Generation signers(TrustChain chain, int generation, List<MembershipProof> membershipProofs) {
        List<Integer> voters = known.directoryMembers().get(generation);
        if (voters != null) {
            return new TrustChain.Generation(generation, voters);
        }
        int last = membershipProofs.size() - 1;
        ProofException.require(
                last >= 0 && membershipProofs.get(last).controlEntry().configuration().target() == generation,
                "it does not show who directory generation " + generation + " are");
        int first = last;
        while (first > 0 && !known.directoryMembers().containsKey(givenBy(membershipProofs.get(first)))) {
            first--;
        }
        int start = givenBy(membershipProofs.get(first));
        requireNotSuperseded(start);
        List<Integer> givers = known.directoryMembers().get(start);
        if (givers == null) {
            throw new ProofException("it does not show who directory generation " + start + " are");
        }
        TrustChain.Generation reached = new TrustChain.Generation(start, givers);
        for (MembershipProof membershipProof : membershipProofs.subList(first, last + 1)) {
            requireMajorityInForce(reached, membershipProof.checkpoint().seals());
            // A restore's handover is under the authority before it, and only its members' floors show the era's.
            ProofException.require(membershipProof.controlEntry().configuration().members().stream()
                    .map(Configuration.Member::keyFloor).allMatch(floor -> floor == KeyRank.NONE_VALID
                            || KeyRank.authority(floor) < chain.authorities().size()),
                    OTHER_ERA);
            reached = chain.follow(reached, membershipProof);
        }
        return reached;
    }

    private static int givenBy(MembershipProof membershipProof) {
        return membershipProof.checkpoint().body().generation();
    }

    private void requireNotOlder(ClusterMap offered) {
        ProofException.require(offered.version() >= known.routesVersion(), "its routes are older than the profile");
    }

    private void requireNotSuperseded(int generation) {
        ProofException.require(generation >= known.directoryGeneration(),
                "it rests on members that had already handed the directory over");
    }

    /** A retired key's seal does not count. Nor does it spoil the others, since its holder can add it to any proof. */
    private void requireMajorityInForce(TrustChain.Generation signers, List<Seal> seals) {
        List<Integer> voters = signers.voters();
        long inForce = seals.stream().filter(this::isInForce).map(Seal::node).distinct().filter(voters::contains)
                .count();
        for (Seal seal : seals) {
            ProofException.require(inForce >= Shards.majority(voters.size()) || isInForce(seal),
                    "it is signed with a retired key of node " + seal.node());
        }
    }

    private boolean isInForce(Seal seal) {
        return seal.signer().rank() >= known.keyFloor(seal.node());
    }

    private static Retirements learn(Retirements before, ClusterMap map, List<VerifyingKey> authorities,
            List<TrustChain.Generation> generations) {
        Map<Integer, Long> floors = new HashMap<>(before.keyFloors());
        map.nodes().forEach(node -> floors.merge(node.id(), node.keyFloor(), Math::max));
        // An authority is retired once no member may use a key of it, and must not be able to invent a node.
        int authorityFloor = map.nodes().stream().filter(Reply.NodeRoute::isMember)
                .mapToInt(node -> KeyRank.authority(node.keyFloor())).min().orElse(0);
        Map<Integer, String> keys = new HashMap<>(before.authorityKeys());
        for (int epoch = 0; epoch < authorities.size(); epoch++) {
            keys.put(epoch, authorities.get(epoch).bits().toString());
        }
        Map<Integer, List<Integer>> members = new HashMap<>(before.directoryMembers());
        generations.forEach(generation -> members.put(generation.number(), generation.voters()));
        ClusterMap.Seating directory = map.seating(Shards.DIRECTORY);
        for (int i = 0; i < directory.generations().size(); i++) {
            members.put(directory.settled() + i, directory.generations().get(i));
        }
        return new Retirements(Math.max(before.version(), map.version()),
                Math.max(before.authorityFloor(), authorityFloor), floors, keys, members,
                Math.max(before.directoryGeneration(), directory.settled()), before.routesVersion(),
                before.shardSigners());
    }
}
