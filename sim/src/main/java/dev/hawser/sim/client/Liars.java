package dev.hawser.sim.client;

import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.topology.Placement;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.sim.checks.Expiries;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Those who hold nodes' keys and lie to clients, together. They say what they like about routes, leases and tenants. A
 * shard's member is believed about its data, so they lie about that only once the key or the seat has expired. Until
 * then they serve, send the client elsewhere, or keep the request for later.
 */
public final class Liars implements Watcher {
    private static final long LOOK_EVERY = 200 * MILLI;

    /** A node lied about a shard's data with a current key, when the shard had so many generations. */
    private record SeatLie(int node, int shard, int generations) {}

    public final Expiries expiries;
    private final World world;
    private final Dice dice;
    private final FalseReplies lies;
    private final List<Signer> keys = new ArrayList<>();
    private final Set<Integer> corrupt = new TreeSet<>();
    private final List<SeatLie> seatLies = new ArrayList<>();
    private @Nullable Tactic tactic;
    private boolean obstructing = true;
    private boolean squatting;
    private boolean biding;

    Liars(World world) {
        this.world = world;
        dice = world.dice;
        expiries = new Expiries(world, node -> keys.stream().anyMatch(key -> key.keyCertificate().node() == node));
        lies = new FalseReplies(world, keys);
        world.watch(this);
    }

    /** They get the key that the node has now. */
    public void steal(Machine machine) {
        if (!keys.contains(machine.signer())) {
            keys.add(machine.signer());
        }
    }

    /** They get every key that the node will ever have. */
    public void corrupt(Machine machine) {
        corrupt.add(machine.node);
        steal(machine);
    }

    /** They get the keys that these nodes have now, and are honest until all of those have expired. */
    void bide(List<Machine> machines) {
        biding = true;
        machines.forEach(this::steal);
    }

    /** Whether they may be a majority. Then no client can be right that reaches only them. */
    boolean areBiding() {
        return biding;
    }

    boolean haveOnlyExpiredKeys() {
        return keys.stream().map(Signer::keyCertificate).allMatch(key -> expiries
                .isKeyExpired(new Identity(world.cluster().toString(), Identity.Role.NODE, key.node(), key.rank())));
    }

    /** From now on they use only this tactic, or with null any. */
    public void use(@Nullable Tactic only) {
        tactic = only;
    }

    /** From now on a retired key takes every new connection to its node's address, and not only some. */
    public void squat() {
        squatting = true;
    }

    /** They go on lying, but no longer stall the shards of which they are members, which any member can. */
    public void stopObstructing() {
        obstructing = false;
        squatting = false;
    }

    Set<Integer> nodes() {
        return keys.stream().map(key -> key.keyCertificate().node()).collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public void reached(Landmark landmark, Boot boot) {
        if (landmark == Landmark.KEY_ADOPTED && corrupt.contains(boot.node())) {
            steal(boot.machine);
        }
    }

    boolean hold(Identity shown) {
        return keys.stream()
                .anyMatch(key -> key.keyCertificate().node() == shown.node()
                        && key.keyCertificate().rank() == shown.rank());
    }

    /** The retired key that takes the next connection to this node's address, or null if the node does. */
    @Nullable
    Signer impostorAt(int node) {
        List<Signer> retired = keys.stream().filter(key -> key.keyCertificate().node() == node
                && key.keyCertificate().rank() < world.history.directory().keyFloor(node)).toList();
        return !retired.isEmpty() && (squatting || (obstructing && dice.oneIn(2))
                || world.history.directory().topology().node(node).removed()) ? dice.pick(retired) : null;
    }

    /** Whether a node that lied as an ex-member has been given a seat again, and so may rightly be believed. */
    boolean haveRegainedSeat() {
        return seatLies.stream().anyMatch(lie -> placement(lie.shard).generations().stream().skip(lie.generations)
                .anyMatch(generation -> generation.voters().contains(lie.node)));
    }

    void overhear(Reply truth) {
        lies.remember(truth);
    }

    /** {@code honestly} gives the request to the node's real process. */
    void answer(Identity shown, Request request, Consumer<Consumer<Reply>> honestly, Consumer<Reply> reply) {
        Integer shard = world.history.shardOf(request);
        if (biding && !haveOnlyExpiredKeys()) {
            honestly.accept(reply);
        } else if (shard == null || isExpired(shown, shard)) {
            lie(shown, request, shard, reply);
        } else if (!obstructing || (tactic == null && dice.oneIn(3))) {
            honestly.accept(reply);
        } else if (tactic == null && dice.oneIn(3)) {
            reply.accept(lies.refusal(ErrorCode.MISROUTED));
        } else {
            if (tactic == null && dice.oneIn(2)) {
                honestly.accept(_ -> {});
            }
            keep(shown, request, shard, reply);
        }
    }

    private void keep(Identity shown, Request request, int shard, Consumer<Reply> reply) {
        if (isExpired(shown, shard)) {
            lie(shown, request, shard, reply);
        } else if (obstructing) {
            world.scheduler.after(LOOK_EVERY, () -> keep(shown, request, shard, reply));
        } else {
            reply.accept(Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "the request was mislaid"));
        }
    }

    private void lie(Identity shown, Request request, @Nullable Integer shard, Consumer<Reply> reply) {
        Tactic chosen = Objects.requireNonNullElseGet(tactic, () -> dice.pick(List.of(Tactic.values())));
        world.trace(() -> "n" + shown.node() + " lies: " + chosen);
        if (shard != null) {
            world.reach(expiries.isKeyExpired(shown) ? Landmark.RETIRED_KEY_LIED : Landmark.EX_MEMBER_LIED);
            if (!expiries.isKeyExpired(shown)) {
                seatLies.add(new SeatLie(shown.node(), shard, placement(shard).generations().size()));
            }
        }
        Reply told = lies.to(request, chosen);
        if (told != null) {
            reply.accept(told);
        }
    }

    private boolean isExpired(Identity shown, int shard) {
        return expiries.isKeyExpired(shown) || expiries.isSeatExpired(shown.node(), shard);
    }

    private Placement placement(int shard) {
        return world.history.directory().topology().placement(shard);
    }
}
