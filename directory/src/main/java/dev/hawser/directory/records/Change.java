package dev.hawser.directory.records;

import dev.hawser.api.KeyRank;
import dev.hawser.api.ShardRange;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** One step of an {@link SignedCommand}. */
public sealed interface Change {
    /** The directory chooses which shards: the next {@code width} after those of the tenant before. */
    record CreateTenant(String name, Id128 id, int width, long bytesPerSecond, String keyDelimiter) implements Change {
        /** Without a key delimiter. */
        public CreateTenant(String name, Id128 id, int width, long bytesPerSecond) {
            this(name, id, width, bytesPerSecond, "");
        }

        private void writeFields(WireWriter out) {
            id.write(out.u8(keyDelimiter.isEmpty() ? 0 : 48).string(name)).number(width).number(bytesPerSecond);
            if (!keyDelimiter.isEmpty()) {
                out.string(keyDelimiter);
            }
        }

        private static CreateTenant readDelimited(WireReader in) {
            CreateTenant change = new CreateTenant(in.string(), Id128.read(in), in.smallNumber(), in.number(),
                    in.string());
            WireReader.require(ShardRange.delimiterProblem(change.keyDelimiter) == null, "bad key delimiter");
            return change;
        }
    }

    record SetQuota(String tenant, long bytesPerSecond) implements Change {}

    /** While a tenant is frozen, its shards' leaders propose none of its new events. */
    record SetFrozen(String tenant, boolean frozen) implements Change {}

    /** Changes which of a tenant's events are kept. The tenant's shards then carry it out. */
    sealed interface OfRules extends Change {
        String tenant();
    }

    /** Removes all the tenant's events. Its name is never used again. */
    record DeleteTenant(String tenant) implements OfRules {}

    /** Has the events of streams with this prefix expire. */
    record SetRetention(String tenant, String prefix, long maxAgeSeconds) implements OfRules {}

    record ClearRetention(String tenant, String prefix) implements OfRules {}

    /** Stops every removal from streams with this prefix. */
    record PlaceHold(String tenant, Id128 id, String prefix) implements OfRules {}

    /** The hold may be one that only shards have, since a recovery of the directory can lose it. */
    record ReleaseHold(String tenant, Id128 id) implements OfRules {}

    /** Lets events expire again, after a restore or a recovery of the directory has paused that. */
    record ResumeExpiry() implements Change {}

    record IssueCredential(Credential credential) implements Change {}

    record RevokeCredential(long id) implements Change {}

    /** The node's first key must be of epoch 1, under the authority that signs the order. */
    record AddNode(NodeSpec node) implements Change {}

    /** Orders the node's shards elsewhere, while it goes on serving them. */
    record DrainNode(int node) implements Change {}

    /**
     * Retires all the node's keys at once, and orders its shards elsewhere.
     *
     * @param checkedAt the directory version at which the operator saw that every shard can spare the node
     */
    record RemoveNode(int node, long checkedAt) implements Change {
        public static final long FORCED = WireReader.MAX_NUMBER;

        /** Whatever becomes of the node's shards. */
        public static RemoveNode byForce(int node) {
            return new RemoveNode(node, FORCED);
        }
    }

    /** Lets a drained or absent node be given shards again. */
    record RestoreNode(int node) implements Change {}

    /** Gives nodes other addresses, together so that two can swap theirs. Their zones stay as they are. */
    record SetAddresses(List<NodeSpec> nodes) implements Change {}

    /** Offers a node its next key. The old one retires when the node proves that it uses the new. */
    record IssueKey(IssuedKey key) implements Change {}

    /** Retires the node's keys below {@code floor} now, whether or not it has another. */
    record RetireKeys(int node, long floor) implements Change {}

    /** Adds the next authority. The old one retires when no node's keys depend on it. */
    record PublishAuthority(AuthorityKey authority) implements Change {}

    /** Retires the authorities below {@code floor} now, with every key that they enrolled. */
    record RetireAuthorities(int floor) implements Change {}

    /**
     * Refuses every later order of the authority that signs this one, and of those before it. The keys that they enrolled
     * stay valid, so the cluster goes on serving while it takes up its successor's.
     */
    record EndOrders() implements Change {}

    /** Orders a shard's next generation, if its newest is still {@code replaces}. */
    record Place(int shard, int replaces, List<Integer> voters) implements Change {}

    /**
     * For a shard whose members have lost it: gives it at once to the nodes that still have a copy, and orders it from there to
     * where it was going. Its newest generation must still be {@code replaces}.
     */
    record Recall(int shard, int replaces, List<Integer> holders) implements Change {}

    /** Changes nothing: it puts on the audit list what an operator did straight at a node. */
    record Remark(String text) implements Change {}

    /**
     * Raises the cluster's level. It stands alone in its order. Its encoding and its rules can never change, since an older
     * build must reach the same verdict on it, and stop.
     *
     * @param consents a seal of {@link #digest} by every node that has not been removed
     */
    record RaiseLevel(int level, List<Seal> consents) implements Change {
        /** What a node seals if it knows the level. It names the order, so that it cannot be kept for a later one. */
        public static Hash digest(Hash cluster, Id128 order, int level) {
            return Sha256.of(order.write(cluster.write(Domain.LEVEL.begin())).number(level));
        }
    }

    /** Names the archive. Whoever changes it has first copied the old one there. */
    record SetArchive(ArchiveLocation location) implements Change {}

    /** Says that nothing more will be copied to the archive from where it was. Until then no removal is called gone. */
    record EndArchiveMove(ArchiveLocation location) implements Change {}

    /** Has each shard led from the first of these zones in which it has a fit member. None ends that. */
    record PreferLeaders(LeaderZones zones) implements Change {}

    /** Retires every node, and gives every shard to the era's. It holds only in the entry that a restore made for it. */
    record BeginEra(Era era) implements Change {}

    /**
     * Stands first in an order that was judged on one look at the nodes, their keys and the shards. The order is refused
     * if another has changed any of those since, or if it takes a seat from an active node and gives it to none.
     *
     * @param topology the {@link Topology#asOrdered()} of that look
     */
    record Premise(Hash topology) implements Change {}

    /**
     * Stands first in an order that another could undo. The order is refused if one about the same thing has come since.
     *
     * @param seen the newest entry of the directory when the order was made
     */
    record AsOf(LogPosition seen) implements Change {}

    default void write(WireWriter out) {
        switch (this) {
            case CreateTenant c -> c.writeFields(out);
            case PreferLeaders c -> c.zones().write(out.u8(41));
            case SetQuota c -> out.u8(1).string(c.tenant()).number(c.bytesPerSecond());
            case SetFrozen c -> out.u8(20).string(c.tenant()).bool(c.frozen());
            case DeleteTenant c -> out.u8(50).string(c.tenant());
            case SetRetention c -> out.u8(51).string(c.tenant()).string(c.prefix()).number(c.maxAgeSeconds());
            case ClearRetention c -> out.u8(52).string(c.tenant()).string(c.prefix());
            case PlaceHold c -> c.id().write(out.u8(53).string(c.tenant())).string(c.prefix());
            case ReleaseHold c -> c.id().write(out.u8(54).string(c.tenant()));
            case ResumeExpiry _ -> out.u8(55);
            case IssueCredential c -> c.credential().write(out.u8(2));
            case RevokeCredential c -> out.u8(3).i64(c.id());
            case AddNode c -> c.node().write(out.u8(4));
            case DrainNode c -> out.u8(5).number(c.node());
            case RemoveNode c -> out.u8(6).number(c.node()).number(c.checkedAt());
            case RestoreNode c -> out.u8(7).number(c.node());
            case IssueKey c -> c.key().write(out.u8(8));
            case RetireKeys c -> out.u8(9).number(c.node()).number(c.floor());
            case PublishAuthority c -> c.authority().write(out.u8(10));
            case RetireAuthorities c -> out.u8(11).number(c.floor());
            case Place c -> Shards.write(c.shard(), out.u8(12)).number(c.replaces()).numbers(c.voters());
            case Remark c -> out.u8(13).string(c.text());
            case EndOrders _ -> out.u8(14);
            case RaiseLevel c -> out.u8(15).number(c.level()).list(c.consents(), Seal::write);
            case SetArchive c -> c.location().write(out.u8(16));
            case EndArchiveMove c -> c.location().write(out.u8(70));
            case BeginEra c -> c.era().write(out.u8(17));
            case SetAddresses c -> out.u8(24).list(c.nodes(), NodeSpec::write);
            case Premise c -> c.topology().write(out.u8(25));
            case AsOf c -> c.seen().write(out.u8(60));
            case Recall c -> Shards.write(c.shard(), out.u8(26)).number(c.replaces()).numbers(c.holders());
        }
    }

    static Change read(WireReader in) {
        return switch (in.u8()) {
            case 0 -> new CreateTenant(in.string(), Id128.read(in), in.smallNumber(), in.number());
            case 48 -> CreateTenant.readDelimited(in);
            case 1 -> new SetQuota(in.string(), in.number());
            case 41 -> new PreferLeaders(LeaderZones.read(in));
            case 2 -> new IssueCredential(Credential.read(in));
            case 3 -> new RevokeCredential(in.i64());
            case 4 -> new AddNode(NodeSpec.read(in));
            case 5 -> new DrainNode(in.smallNumber());
            case 6 -> new RemoveNode(in.smallNumber(), in.number());
            case 7 -> new RestoreNode(in.smallNumber());
            case 8 -> new IssueKey(IssuedKey.read(in));
            case 9 -> new RetireKeys(in.smallNumber(), in.number());
            case 10 -> new PublishAuthority(AuthorityKey.read(in));
            case 11 -> new RetireAuthorities(in.smallNumber());
            case 12 -> new Place(Shards.read(in), in.smallNumber(), in.numbers(Shards.MAX_MEMBERS));
            case 13 -> new Remark(in.string());
            case 14 -> new EndOrders();
            case 15 -> new RaiseLevel(in.smallNumber(), in.list(Integer.MAX_VALUE, Seal::read));
            case 16 -> new SetArchive(ArchiveLocation.read(in));
            case 17 -> new BeginEra(Era.read(in));
            case 20 -> new SetFrozen(in.string(), in.bool());
            case 24 -> new SetAddresses(in.list(Integer.MAX_VALUE, NodeSpec::read));
            case 25 -> new Premise(Hash.read(in));
            case 26 -> new Recall(Shards.read(in), in.smallNumber(), in.numbers(Shards.MAX_MEMBERS));
            case 50 -> new DeleteTenant(in.string());
            case 51 -> new SetRetention(in.string(), in.string(), in.number());
            case 52 -> new ClearRetention(in.string(), in.string());
            case 53 -> new PlaceHold(in.string(), Id128.read(in), in.string());
            case 54 -> new ReleaseHold(in.string(), Id128.read(in));
            case 55 -> new ResumeExpiry();
            case 60 -> new AsOf(LogPosition.read(in));
            case 70 -> new EndArchiveMove(ArchiveLocation.read(in));
            default -> throw new MalformedException("unknown change");
        };
    }

    /** A few words for the audit list. They hold no secret. */
    default String summary() {
        return switch (this) {
            case CreateTenant c -> "create tenant " + c.name();
            case SetQuota c -> "set the quota of " + c.tenant() + " to " + c.bytesPerSecond() + " bytes/s";
            case PreferLeaders c -> "prefer leaders in " + c.zones().describe();
            case SetFrozen c -> (c.frozen() ? "freeze" : "unfreeze") + " tenant " + c.tenant();
            case DeleteTenant c -> "delete tenant " + c.tenant();
            case SetRetention c ->
                "keep " + c.tenant() + "'s streams " + c.prefix() + "* for " + c.maxAgeSeconds() + " s";
            case ClearRetention c -> "clear the retention of " + c.tenant() + "'s streams " + c.prefix() + "*";
            case PlaceHold c -> "hold " + c.tenant() + "'s streams " + c.prefix() + "*";
            case ReleaseHold c -> "release a hold of " + c.tenant();
            case ResumeExpiry _ -> "resume expiry";
            case IssueCredential c -> "create credential " + c.credential().name();
            case RevokeCredential c -> "revoke credential " + HexFormat.of().toHexDigits(c.id());
            case AddNode c -> "add node " + c.node().id();
            case DrainNode c -> "drain node " + c.node();
            case RemoveNode c -> "remove node " + c.node() + (c.checkedAt() == RemoveNode.FORCED ? " by force" : "");
            case RestoreNode c -> "restore node " + c.node();
            case SetAddresses c -> "move " + c.nodes().stream().map(node -> "node " + node.id() + " to " + node.peer())
                    .collect(Collectors.joining(", "));
            case IssueKey c -> "issue key " + KeyRank.epoch(c.key().keyCertificate().rank()) + " to node "
                    + c.key().keyCertificate().node();
            case RetireKeys c -> "revoke the keys of node " + c.node() + " before epoch " + KeyRank.epoch(c.floor());
            case PublishAuthority c -> "publish authority " + c.authority().epoch();
            case RetireAuthorities c -> "retire the authorities before " + c.floor();
            case Place c -> "place " + (c.shard() == Shards.DIRECTORY ? "the directory" : "shard " + c.shard())
                    + " on " + c.voters();
            case Recall c -> "go on with shard " + c.shard() + " from the copies on " + c.holders();
            case Remark c -> c.text();
            case RaiseLevel c -> "raise the level to " + c.level();
            case SetArchive c -> "set the archive to " + c.location();
            case EndArchiveMove c -> "end the move of the archive to " + c.location();
            case BeginEra c -> "restore from the archive onto " + c.era().nodes().size() + " new nodes";
            case EndOrders _ -> "end this authority's orders";
            case Premise _,AsOf _ -> "if no other order came first";
        };
    }
}
