package dev.hawser.sim.faults;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.api.KeyRank;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.placement.RosterEntries;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeOrders;
import dev.hawser.directory.topology.Roster;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.Vouch;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Keys;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the authority's key, and gives orders as the command line does: again and again until they are recorded. */
public final class Operator {
    private static final long RETRY = 150 * MILLI;

    private final World world;
    private final Dice dice;
    private int waiting;
    /** The order that raises the level to the fifth, if no other is ahead of it. */
    private @Nullable Id128 firstRaise;
    private int lastNode;
    private Roster roster;

    public Operator(World world) {
        this.world = world;
        dice = world.dice;
        lastNode = world.shape.nodes();
        roster = Roster.of(world.history.directory().topology(),
                RosterEntries.appliedIn(world.history.directory().audit()));
    }

    Roster roster() {
        return roster;
    }

    void recoverFrom(NodeOrders applied) {
        roster = roster.recoveringFrom(applied);
    }

    /** Whether every order has been applied or refused. */
    public boolean isIdle() {
        return waiting == 0;
    }

    public void order(Change... changes) {
        order(List.of(changes), _ -> {});
    }

    public void order(List<? extends Change> changes, Consumer<Outcome> then) {
        world.trace(() -> "operator: " + changes.stream().map(Change::summary).toList());
        waiting++;
        SignedCommand command = new SignedCommand(Id128.random(dice), "operator", 0, List.copyOf(changes));
        roster = roster.plus(RosterEntries.of(command));
        submit(command, then);
    }

    private void submit(SignedCommand command, Consumer<Outcome> then) {
        Outcome outcome = world.history.directory().outcome(command.id());
        if (outcome != null) {
            world.trace(() -> "operator: " + outcome.summary() + ": " + Objects.toString(outcome.refusal(), "done"));
            waiting--;
            then.accept(outcome);
            return;
        }
        for (Boot boot : world.network.running()) {
            Replica replica = boot.engine().replica(DIRECTORY);
            // One copy at a time: each would otherwise wait in the leader's log for a majority.
            if (replica != null && replica.takesProposals() && !boot.isPaused() && !comesTooEarly(command)
                    && replica.log().last().index() <= boot.engine().directory().version()) {
                boot.engine().submit(sign(command));
            }
        }
        world.scheduler.after(RETRY, () -> submit(command, then));
    }

    /** Only an earlier release founds a cluster below the fifth level. Its shards had begun before this one ran. */
    private boolean comesTooEarly(SignedCommand command) {
        Directory directory = world.history.directory();
        return directory.level() < Build.FIFTH_LEVEL && (firstRaise == null || directory.outcome(firstRaise) != null)
                && command.changes().stream().anyMatch(Change.CreateTenant.class::isInstance)
                && IntStream.range(0, world.shape.shards()).anyMatch(shard -> world.history.log(shard).isEmpty());
    }

    public byte[] sign(SignedCommand command) {
        return command.sign(world.cluster(), authority(), world.keys.authority(authority()));
    }

    /** Gives a credential's key to {@code then} once it is in force. */
    public void issueCredential(List<? extends Change> first, String tenant, Consumer<String> then) {
        BearerKey key = Keys.credential(dice);
        Change issue = new Change.IssueCredential(Credential.of(key.hash(), Access.READ_WRITE, List.of(tenant), ""));
        order(Stream.concat(first.stream(), Stream.of(issue)).toList(),
                outcome -> then.accept(key.text(outcome.index())));
    }

    /** Gives {@code then} a key that may read, write and erase the tenant's streams. */
    public void issueEraser(String tenant, Consumer<String> then) {
        BearerKey key = Keys.credential(dice);
        order(List.of(new Change.IssueCredential(
                Credential.of(key.hash(), Access.READ_WRITE, List.of(tenant), "").erasing())),
                outcome -> then.accept(key.text(outcome.index())));
    }

    /** With a key delimiter, if the cluster's level allows one. */
    public void createKeyedTenant(String name, int width, Consumer<String> withKey) {
        String delimiter = world.history.directory().level() >= Build.FOURTH_LEVEL ? "/" : "";
        issueCredential(List.of(new Change.CreateTenant(name, Id128.random(dice), width, 0, delimiter)), name, withKey);
    }

    public void createTenant(String name, int width, Consumer<String> withKey) {
        issueCredential(List.of(new Change.CreateTenant(name, Id128.random(dice), width, 0)), name, withKey);
    }

    /** As {@code cluster upgrade} does, with every member's consent. It is refused if a key or a member changes meanwhile. */
    public void raiseLevel() {
        raiseLevel(Build.CURRENT.newestLevel());
    }

    public void raiseLevel(int level) {
        Id128 id = Id128.random(dice);
        Hash statement = Change.RaiseLevel.digest(world.cluster(), id, level);
        List<Seal> consents = world.machines().stream().map(machine -> machine.signer().seal(statement)).toList();
        if (waiting == 0 && level >= Build.FIFTH_LEVEL) {
            firstRaise = id;
        }
        waiting++;
        submit(new SignedCommand(id, "operator", 0, List.of(new Change.RaiseLevel(level, consents))), _ -> {});
    }

    public void revokeCredential(String key) {
        order(new Change.RevokeCredential(Objects.requireNonNull(BearerKey.parse(key)).hash().high()));
    }

    /** The first level has no freezes. */
    public void freezeFor(String tenant, long nanos) {
        if (world.history.directory().level() >= Build.SECOND_LEVEL) {
            waiting++;
            order(List.of(new Change.SetFrozen(tenant, true)), _ -> world.scheduler.after(nanos, () -> {
                waiting--;
                order(new Change.SetFrozen(tenant, false));
            }));
        }
    }

    /** By force only if the command's own check does not allow it. */
    void remove(int node, Consumer<Outcome> then) {
        waiting++;
        new SafeToStop(world).lookMeanwhile(status -> {
            waiting--;
            order(List.of(status != null && status.shardsNeeding(Set.of(node)).isEmpty()
                    ? new Change.RemoveNode(node, status.directory().version())
                    : Change.RemoveNode.byForce(node)), then);
        });
    }

    public void move(int shard, List<Integer> voters) {
        order(new Change.Place(shard, topology().placement(shard).ordered(), voters));
    }

    /** Does nothing while an earlier node is still being added. */
    public void addNode() {
        if (lastNode == topology().nodes().size()) {
            int node = ++lastNode;
            order(List.of(new Change.AddNode(Keys.spec(node))),
                    outcome -> world.enrol(node,
                            Math.max(KeyRank.of(outcome.authority(), 1), world.history.directory().eras().keyFloor()))
                            .start());
        }
    }

    void restored() {
        roster = Roster.of(topology(), RosterEntries.appliedIn(world.history.directory().audit()));
        lastNode = topology().nodes().size();
    }

    public void rotateKeys(List<Integer> nodes) {
        order(nodes.stream().map(node -> nextKey(node, authority())).toList(), _ -> {});
    }

    public void rotateAuthority() {
        int next = authority() + 1;
        List<Change> changes = new ArrayList<>();
        changes.add(new Change.PublishAuthority(AuthorityKey.next(world.cluster(), world.keys.authority(next - 1), next,
                world.keys.authority(next).publicKey(), new byte[0], new byte[0])));
        topology().members().forEach(node -> changes.add(nextKey(node.id(), next)));
        order(changes, _ -> {});
    }

    /** Retires the node's key though it has no other, which cuts it off until {@link #reenrol}. */
    public void revokeKey(Machine machine) {
        order(new Change.RetireKeys(machine.node, machine.signer().keyCertificate().rank() + 1));
    }

    /** Hands a new key straight to a node that has only retired ones. */
    public void reenrol(Machine machine) {
        NodeEntry entry = topology().node(machine.node);
        if (!entry.removed() && machine.signer().keyCertificate().rank() < entry.keyFloor()) {
            machine.install(nextSigner(machine.node, topology().authorityInUse()));
        }
    }

    public Vouch vouch(Boot boot) {
        world.trace(() -> "operator: vouch for " + boot);
        int authority = boot.engine().directory().topology().authorities().size() - 1;
        Vouch vouch = Vouch.sign(world.cluster(), authority, world.keys.authority(authority), boot.node(),
                boot.engine().boot(), dice.nextLong(), false);
        boot.engine().vouch(vouch);
        return vouch;
    }

    public void declareLost(int node, Boot at) {
        world.trace(() -> "operator: tells " + at + " that node " + node + " is lost");
        int authority = at.engine().directory().topology().authorities().size() - 1;
        var _ = at.engine()
                .declareLost(List.of(LostDisk.sign(world.cluster(), authority, world.keys.authority(authority), node,
                        at.engine().boot(), dice.nextLong())));
    }

    /** What {@code --without-archive} adds to a vouch. */
    public void goOnWithoutArchive(Boot boot) {
        var _ = boot.engine().recover(steps -> {
            steps.goOnWithoutArchive();
            return true;
        });
    }

    private Change nextKey(int node, int authority) {
        return new Change.IssueKey(new IssuedKey(nextSigner(node, authority).keyCertificate(), List.of()));
    }

    private Signer nextSigner(int node, int authority) {
        int epoch = topology().node(node).nextEpoch(world.machine(node).signer().keyCertificate().rank());
        return world.keys.signer(node, KeyRank.of(authority, epoch));
    }

    private int authority() {
        return topology().authorities().size() - 1;
    }

    private Topology topology() {
        return world.history.directory().topology();
    }
}
