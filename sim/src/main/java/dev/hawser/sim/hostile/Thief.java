package dev.hawser.sim.hostile;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.Limits;
import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.checks.Expiries;
import dev.hawser.sim.faults.Operator;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Gets every key once it is retired, and forges commits with them at one node, which it cuts off now and then while the
 * operator retires more. Keys whose retirement is complete must achieve nothing. Others may mislead the node, which must
 * then serve no forgery once it has heard of them, and end with the true log.
 */
public final class Thief implements Watcher {
    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final Forger forger;
    private final Expiries expiries;
    private final Machine victim;
    private final List<Signer> keys = new ArrayList<>();
    private boolean active = true;
    private boolean mayRemove;
    private long victimsDirectory;
    private int forgeries;

    public Thief(World world, Operator operator) {
        this.world = world;
        this.operator = operator;
        dice = world.dice;
        forger = new Forger(world);
        expiries = new Expiries(world, _ -> false);
        victim = dice.pick(world.machines());
        // The victim may lose its copy, so a shard must be able to spare two members.
        mayRemove = world.shape.replicas() == 5 && world.shape.nodes() > 5;
        world.machines().forEach(machine -> keys.add(machine.signer()));
        world.watch(this);
    }

    public void start() {
        repeat(2 * SECOND, this::cutOffOrHeal);
        repeat(SECOND, this::retire);
        repeat(300 * MILLI, () -> strike(dice.nextInt(world.shape.shards())));
    }

    public void stop() {
        active = false;
        world.network.heal();
    }

    private void repeat(long usualGap, Runnable act) {
        world.scheduler.after(dice.nextLong(2 * usualGap), () -> {
            if (active) {
                act.run();
                repeat(usualGap, act);
            }
        });
    }

    private List<Machine> others() {
        return world.machines().stream().filter(machine -> !machine.equals(victim)
                && !world.history.directory().topology().node(machine.node).removed()).toList();
    }

    private void cutOffOrHeal() {
        if (dice.oneIn(4)) {
            world.network.heal();
        } else {
            world.network.partition(List.of(victim),
                    world.machines().stream().filter(machine -> !machine.equals(victim)).toList());
        }
    }

    private void retire() {
        // A leader's key is the one that seals.
        Machine machine = dice.shuffled(others()).stream()
                .filter(each -> dice.oneIn(3) || (each.boot() != null && each.boot().leads(0))).findFirst()
                .orElseGet(() -> dice.pick(others()));
        if (mayRemove && dice.oneIn(6)) {
            mayRemove = false;
            operator.order(Change.RemoveNode.byForce(machine.node));
        } else if (dice.oneIn(5)) {
            operator.revokeKey(machine);
            world.scheduler.after(dice.spread(100 * MILLI, 2 * SECOND), () -> operator.reenrol(machine));
        } else {
            operator.rotateKeys(List.of(machine.node));
        }
    }

    @Override
    public void reached(Landmark landmark, Boot boot) {
        if (landmark == Landmark.KEY_ADOPTED) {
            keys.add(boot.machine.signer());
        }
    }

    /** The moment at which the victim hears is when it is most likely to show a forgery that it should not. */
    @Override
    public void stepped(Boot boot) {
        if (forgeries > 0 && boot.machine.equals(victim) && boot.engine().directory().version() != victimsDirectory) {
            victimsDirectory = boot.engine().directory().version();
            for (int shard = 0; shard < world.shape.shards(); shard++) {
                world.call(boot, new Request.Feed(world.keys.adminKey(), null, null, shard, 0, Limits.PAGE_EVENTS, 1),
                        _ -> {});
            }
        }
    }

    /** Sends entries under the leader's key, and an ack under each key that the victim still honours. */
    private void strike(int shard) {
        Boot boot = victim.boot();
        Replica replica = boot == null || boot.isPaused() ? null : boot.engine().replica(shard);
        if (boot == null || replica == null || replica.log().last().term() != replica.term()) {
            return;
        }
        List<Signer> usable = usable(boot, replica, dice.oneIn(2));
        Signer leader = usable.stream().filter(key -> peer(key).node() == replica.leader()).findFirst().orElse(null);
        List<SealedBatch> batches = leader == null ? List.of() : forge(leader, replica);
        if (leader == null || batches.isEmpty()) {
            return;
        }
        List<Peer> incomplete = usable.stream().map(Thief::peer).filter(key -> !expiries.hasSpread(key)).toList();
        batches.forEach(batch -> world.history.tolerate(batch.first(), victim, incomplete));
        world.trace(() -> "the thief uses " + usable.stream().map(Thief::peer).toList() + " at " + boot
                + "; retirements that are not complete: " + incomplete);
        world.network.deliver(peer(leader), boot, forger.frame(new Message.Append(shard, replica.term(), batches)));
        for (Signer key : usable) {
            long seat = Objects.requireNonNull(replica.log().configuration().member(peer(key).node())).incarnationId();
            world.network.deliver(peer(key), boot, forger.frame(new Message.Ack(shard, replica.term(),
                    batches.getLast().last().position(), new Incarnation(seat, RecoveryStatus.RECOVERED), -1, false,
                    0)));
        }
    }

    /** The keys that the shard's log has retired, and that the victim takes for its members' own. */
    private List<Signer> usable(Boot boot, Replica replica, boolean onlyComplete) {
        Directory known = boot.engine().directory();
        return keys.stream().filter(key -> {
            Peer peer = peer(key);
            Configuration.Member believed = replica.log().configuration().member(peer.node());
            Configuration.Member real = world.history.configuration(replica.shard()).member(peer.node());
            return peer.node() != victim.node && believed != null && peer.keyRank() >= believed.keyFloor()
                    && !known.isRetired(peer.node(), peer.keyRank())
                    && world.history.directory().isRetired(peer.node(), peer.keyRank())
                    && (real == null || peer.keyRank() < real.keyFloor())
                    && (!onlyComplete || expiries.hasSpread(peer));
        }).toList();
    }

    /** A long run makes the victim's log look newer than the true one. */
    private List<SealedBatch> forge(Signer leader, Replica replica) {
        Tenant tenant = world.history.directory().tenants().stream()
                .filter(each -> each.shards().contains(replica.shard())).findFirst().orElse(null);
        List<SealedBatch> batches = new ArrayList<>();
        LogPosition last = replica.log().last();
        for (int left = dice.among(1, 2, 30); tenant != null && left > 0; left--) {
            String stream = newStream(tenant, replica.shard());
            batches.add(forger.batch(leader, replica.shard(), last.term(), last,
                    forger.eventBatch(tenant.name(), stream)));
            last = batches.getLast().last().position();
        }
        return batches;
    }

    private String newStream(Tenant tenant, int shard) {
        return IntStream.generate(() -> ++forgeries).mapToObj(n -> "forged-" + n)
                .filter(name -> tenant.shards().shardOf(name) == shard).findFirst().orElseThrow();
    }

    private static Peer peer(Signer key) {
        return new Peer(key.keyCertificate().node(), key.keyCertificate().rank());
    }
}
