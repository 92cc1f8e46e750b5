package dev.hawser.sim.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.protocol.trust.TenantProof;
import dev.hawser.sim.hostile.Lies;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.World;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes up replies. It knows all that is true, and can sign only with the liars' keys. */
final class FalseReplies {
    /** A forged version is this far ahead, so that no true one overtakes it. */
    private static final int AHEAD = 1000;

    private final World world;
    private final Dice dice;
    private final Lies lies;
    private final List<Signer> keys;
    private final List<Reply> overheard = new ArrayList<>();

    FalseReplies(World world, List<Signer> keys) {
        this.world = world;
        this.keys = keys;
        dice = world.dice;
        lies = new Lies(world.cluster(), dice);
    }

    void remember(Reply truth) {
        overheard.add(truth);
    }

    /** Null for silence. */
    @Nullable
    Reply to(Request request, Tactic tactic) {
        Reply plausible = plausible(request);
        return switch (tactic) {
            case REASSURE -> reassure(request, plausible);
            case REPLAY -> overheard.isEmpty() || !dice.oneIn(8) ? earlier(plausible) : dice.pick(overheard);
            case ALTER -> alter(dice.oneIn(2) ? plausible : earlier(plausible));
            case FORGE -> forge(plausible);
            case DENOUNCE -> request instanceof Request.Confirm ? denunciation() : refusal(ErrorCode.FORBIDDEN);
            case REFUSE -> refusal(dice.pick(List.of(ErrorCode.values())));
            case IGNORE -> null;
        };
    }

    Reply refusal(ErrorCode code) {
        return new Reply.Failure(code, "a liar says so", dice.nextInt(world.machines().size() + 2), dice.nextInt(50));
    }

    /** The truth about the directory. About data: an ack with no write, or a page with no events. */
    private Reply plausible(Request request) {
        Directory directory = world.history.directory();
        return switch (request) {
            case Request.ProveRoutes(long known) -> directory.prover().routes(known);
            case Request.Confirm(long known) -> directory.prover().confirm(known);
            case Request.Locate locate -> directory.prover()
                    .locate(Objects.requireNonNull(directory.tenant(locate.tenant())), locate.provenTenants());
            case Request.Append append -> new Reply.Appended(
                    world.history.stream(append.tenant(), append.stream()).size() + append.events().size(), "token",
                    append.events().size());
            case Request.Atomic atomic ->
                new Reply.Atomic(Collections.nCopies(atomic.appends().size(), 1L), "token", false);
            case Request.Batch batch -> new Reply.Batch(IntStream.range(0, batch.appends().size())
                    .mapToObj(place -> plausible(batch.item(place))).toList());
            case Request.Erase _ -> new Reply.Erased("token", true, false);
            case Request.Read _ -> new Reply.Page(List.of(), 0, 0, "token", 1);
            case Request.Feed feed -> new Reply.FeedPage(List.of(), feed.after(), false);
            case Request.Usage _ -> new Reply.Usage(0, 0, 0, 0);
            case Request.History _ -> new Reply.History(0, 0, false);
            case Request.Streams _ -> new Reply.Streams(List.of(), false);
            case Request.AskTunnel _,Request.OpenTunnel _ -> new Reply.Result(new byte[0]);
            case Request.Routes _,Request.Call _ -> directory.routes();
        };
    }

    private Reply reassure(Request request, Reply plausible) {
        return switch (request) {
            case Request.Confirm(long known) -> new Reply.Confirmation(known, List.of(), List.of());
            case Request.ProveRoutes _ -> new Reply.RoutesProof(
                    new RoutesProof(world.keys.genesis().encode(), List.of(), List.of(), null, null).encode());
            default -> plausible;
        };
    }

    private Reply earlier(Reply like) {
        List<Reply> same = overheard.stream().filter(like.getClass()::isInstance).toList();
        return same.isEmpty() ? like : dice.pick(same);
    }

    private Reply denunciation() {
        return new Reply.Confirmation(AHEAD,
                world.machines().stream().map(machine -> new Reply.Floor(machine.node, KeyRank.NONE_VALID))
                        .filter(floor -> !liars().contains(floor.subject())).toList(),
                IntStream.rangeClosed(0, world.shape.shards()).filter(_ -> dice.oneIn(2))
                        .mapToObj(shard -> new Reply.Floor(shard, AHEAD)).toList());
    }

    private Reply alter(Reply reply) {
        if (reply instanceof Reply.RoutesProof(byte[] encoded) && !dice.oneIn(8)) {
            return new Reply.RoutesProof(alter(RoutesProof.decode(encoded)));
        } else if (reply instanceof Reply.Located(ShardRange shards, byte[] proof) && proof.length > 0
                && dice.oneIn(2)) {
            return new Reply.Located(shards, withLie(TenantProof.decode(proof), TenantProof::encode));
        }
        return withLie(reply, changed -> {
            changed.write(new WireWriter());
            return changed;
        });
    }

    private byte[] alter(RoutesProof proof) {
        byte[] map = proof.map();
        if (map != null && dice.oneIn(3)) {
            return withMap(proof, withLie(ClusterMap.decode(map), ClusterMap::encode)).encode();
        }
        return withLie(proof, changed -> {
            HeadCertificate certificate = changed.certificate();
            return (certificate == null || dice.oneIn(2)
                    ? changed
                    : new RoutesProof(changed.genesis(), changed.successions(), changed.membershipProofs(),
                            sign(certificate.head(), certificate), changed.map()))
                    .encode();
        });
    }

    /** Encodes the value with a lie in one field. One that cannot be built or encoded gives way to another. */
    private <T, R> R withLie(T value, Function<T, R> encode) {
        for (Lies.Lie lie : dice.shuffled(lies.about(value))) {
            try {
                @SuppressWarnings("unchecked") // A lie is a changed copy.
                R told = encode.apply((T) lie.tell().get());
                world.trace(() -> "the lie is in " + lie.field());
                return told;
            } catch (IllegalArgumentException | MalformedException unencodable) {
                world.trace(() -> "no such lie can be sent in " + lie.field());
            }
        }
        return encode.apply(value);
    }

    private Reply forge(Reply plausible) {
        return switch (plausible) {
            case Reply.Confirmation _ -> new Reply.Confirmation(2 * AHEAD, List.of(), List.of());
            case Reply.Located(ShardRange shards, byte[] proof) -> new Reply.Located(
                    new ShardRange((shards.first() + 1) % shards.shardCount(), 1, shards.shardCount()), proof);
            case Reply.RoutesProof(byte[] encoded) -> {
                world.reach(Landmark.ROUTES_FORGED);
                yield new Reply.RoutesProof(withMap(RoutesProof.decode(encoded), takeover().encode()).encode());
            }
            default -> plausible;
        };
    }

    /** A map in which no key is retired, and the liar that was enlisted last holds every shard alone. */
    private ClusterMap takeover() {
        ClusterMap truth = world.history.directory().topology().map(AHEAD);
        return new ClusterMap(AHEAD,
                truth.nodes().stream().map(node -> new Reply.NodeRoute(node.id(), node.address(), 0)).toList(),
                truth.seatings().stream()
                        .map(_ -> new ClusterMap.Seating(AHEAD, List.of(List.of(liars().getLast())))).toList());
    }

    /** The proof with another map, under the true certificate or under a newer head that names it. */
    private RoutesProof withMap(RoutesProof proof, byte[] map) {
        HeadCertificate certificate = proof.certificate();
        if (certificate != null && !dice.oneIn(4)) {
            DirectoryHead head = certificate.head();
            certificate = sign(new DirectoryHead(AHEAD, ClusterMap.digest(map), head.tenants(), head.tenantRoot()),
                    certificate);
        }
        return new RoutesProof(proof.genesis(), proof.successions(), proof.membershipProofs(), certificate, map);
    }

    /** The liars' seals on a head: alone, repeated, or made up to a majority with the seals of the true one. */
    private HeadCertificate sign(DirectoryHead head, HeadCertificate truth) {
        List<Seal> own = keys.stream().map(key -> key.seal(head.digest(world.cluster()))).toList();
        Stream<Seal> more = switch (dice.nextInt(4)) {
            case 0 -> Stream.generate(own::getFirst);
            case 1 -> truth.seals().stream();
            default -> Stream.empty();
        };
        return new HeadCertificate(head, truth.generation(), Stream.concat(own.stream(), more).limit(5).toList());
    }

    private List<Integer> liars() {
        return keys.stream().map(key -> key.keyCertificate().node()).toList();
    }
}
