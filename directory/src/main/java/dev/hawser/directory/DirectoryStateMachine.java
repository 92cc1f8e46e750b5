package dev.hawser.directory;

import static dev.hawser.directory.records.CommandRefusedException.require;

import dev.hawser.directory.accounts.Accounts;
import dev.hawser.directory.accounts.Authenticator;
import dev.hawser.directory.accounts.Grants;
import dev.hawser.directory.accounts.Outcomes;
import dev.hawser.directory.accounts.Provisioners;
import dev.hawser.directory.accounts.RuleBook;
import dev.hawser.directory.placement.TopologyEdit;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.CommandRefusedException;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.Reports;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Eras;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.RetirementLog;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory's state, and what each record does to it. A record that is not valid does nothing, on every node. That
 * includes a kind from above the cluster's level, so a build that cannot decode it agrees with one that can. A valid record
 * that a build does not know can thus only follow a rise in level, at which that build stops.
 */
final class DirectoryStateMachine {
    final Accounts accounts;
    final Authenticator authenticator;
    final Outcomes outcomes = new Outcomes();
    final Grants grants = new Grants();
    final RuleBook rules = new RuleBook();
    private final LateOrders late;
    final Heads heads;
    final RetirementLog retirements = new RetirementLog();
    private final Provisioners provisioners;
    final Absences absences = new Absences();
    final FoundedShards founded = new FoundedShards();
    private final Hash cluster;
    private final Build build;
    private volatile Topology topology;
    /** The oldest authority that has not ended its own orders. */
    private volatile int orderFloor;
    private volatile LeaderZones leaderZones = LeaderZones.NONE;
    private volatile int level = Build.FIRST_LEVEL;
    private volatile @Nullable ArchiveLocation archive;
    private volatile ArchivePlace archivePlace = ArchivePlace.FIRST;
    private volatile Eras eras = Eras.NONE;
    /** Of the entry that is being applied. */
    private long term;
    /** Dates are judged by it. */
    private int levelBeforeEntry;

    DirectoryStateMachine(Genesis genesis, Build build, Predicate<LogPosition> isApplied) {
        late = new LateOrders(outcomes, isApplied);
        this.build = build;
        accounts = new Accounts(genesis);
        cluster = genesis.cluster();
        authenticator = new Authenticator(cluster, accounts);
        provisioners = new Provisioners(accounts);
        topology = genesis.topology();
        heads = new Heads(topology, accounts.tree);
    }

    Topology topology() {
        return topology;
    }

    LeaderZones leaderZones() {
        return leaderZones;
    }

    int level() {
        return level;
    }

    @Nullable
    ArchiveLocation archive() {
        return archive;
    }

    ArchivePlace archivePlace() {
        return archivePlace;
    }

    Eras eras() {
        return eras;
    }

    /** Returns a writer of all the state as it is now. Whatever this class comes to keep must be in it. */
    Consumer<WireWriter> capture() {
        WireWriter small = new WireWriter().number(level).number(orderFloor).optional(archive, ArchiveLocation::write);
        if (level >= Build.FOURTH_LEVEL) {
            leaderZones.write(small);
        }
        if (level >= Build.FIFTH_LEVEL) {
            archivePlace.write(small);
        }
        List<Era> restores = eras.all();
        List<Outcome> audit = outcomes.all();
        return Stream.<Consumer<WireWriter>>of(
                out -> out.raw(small.toBytes()).list(restores, Era::write).list(audit, Outcome::write), topology::write,
                accounts.capture(), grants.capture(), provisioners.capture(), absences.capture(), retirements.capture(),
                heads.capture(), level >= Build.FOURTH_LEVEL ? rules.capture() : _ -> {},
                level >= Build.FIFTH_LEVEL
                        ? late.latest.capture().andThen(rules.captureFifth()).andThen(founded.capture())
                        : _ -> {})
                .reduce(Consumer::andThen)
                .orElseThrow();
    }

    /** Only for a state that is still the genesis's. */
    void load(WireReader in) {
        level = in.smallNumber();
        if (level > build.newestLevel()) {
            throw new UnknownLevelException(level, build);
        }
        orderFloor = in.smallNumber();
        archive = in.optional(ArchiveLocation::read);
        leaderZones = level >= Build.FOURTH_LEVEL ? LeaderZones.read(in) : LeaderZones.NONE;
        archivePlace = level >= Build.FIFTH_LEVEL ? ArchivePlace.read(in) : ArchivePlace.FIRST;
        eras = new Eras(in.list(Integer.MAX_VALUE, Era::read));
        for (int left = in.smallNumber(); left > 0; left--) {
            outcomes.add(Outcome.read(in));
        }
        topology = Topology.read(in);
        accounts.load(in);
        grants.load(in);
        provisioners.load(in);
        absences.load(in);
        retirements.load(in);
        heads.load(in, topology);
        if (level >= Build.FOURTH_LEVEL) {
            rules.load(in);
        }
        if (level >= Build.FIFTH_LEVEL) {
            late.latest.load(in);
            rules.loadFifth(in);
            founded.load(in);
        }
    }

    /** Whether the record's evidence holds and it says something new. Any thread may ask. */
    boolean wants(DirectoryRecord record, Proofs proofs, long version) {
        Topology now = topology;
        return build.levelOf(record) <= level && switch (record) {
            case DirectoryRecord.Ordered _,DirectoryRecord.NamedOrder _ -> openIfNew(record) != null;
            case DirectoryRecord.Settled(Checkpoint checkpoint) -> {
                CheckpointBody body = checkpoint.body();
                yield now.hasShard(body.shard()) && body.generation() > now.placement(body.shard()).settled()
                        && proofs.check(checkpoint) == null;
            }
            case DirectoryRecord.Absence report -> report.version() <= version && !proofs.isRetired(report.reporter())
                    && absences.counts(now, report, level >= Build.THIRD_LEVEL) && proofs.verifies(report.reporter(),
                            Reports.absenceDigest(cluster, report.node(), report.version()));
            case DirectoryRecord.Presence report -> report.version() <= version && !proofs.isRetired(report.reporter())
                    && absences.counts(report) && proofs.verifies(report.reporter(),
                            Reports.presenceDigest(cluster, report.node(), report.version()));
            case DirectoryRecord.KeyInUse(Seal seal) -> now.hasNode(seal.node())
                    && seal.signer().rank() > now.node(seal.node()).keyFloor()
                    && proofs.verifies(seal, Reports.keyInUseDigest(cluster));
            case DirectoryRecord.Founded report -> founded.news(now, report).findAny().isPresent()
                    && !proofs.isRetired(report.reporter())
                    && proofs.verifies(report.reporter(), Reports.foundedDigest(cluster, report.shards()));
            case DirectoryRecord.Endorsement _ -> false;
            case DirectoryRecord.Certified(HeadCertificate signed) ->
                signed.head().equals(heads.pendingAt(signed.head().version()))
                        && signed.generation() == now.placement(Shards.DIRECTORY).settled()
                        && proofs.checkCurrent(Shards.DIRECTORY, signed.generation(), signed.seals(),
                                signed.head().digest(cluster)) == null;
        };
    }

    /** Applies the records of one entry. */
    void apply(List<DirectoryRecord> records, Proofs proofs, LogPosition position, long timeMillis) {
        long index = position.index();
        term = position.term();
        levelBeforeEntry = level;
        Topology before = topology;
        records.forEach(record -> apply(record, proofs, index, timeMillis));
        retirements.record(index, before, topology);
        heads.reached(index, topology);
    }

    private void apply(DirectoryRecord record, Proofs proofs, long index, long timeMillis) {
        if (record instanceof DirectoryRecord.Ordered || record instanceof DirectoryRecord.NamedOrder) {
            OpenedOrder order = openIfNew(record);
            if (order != null) {
                apply(order, proofs, index, timeMillis);
            }
        } else if (record instanceof DirectoryRecord.Certified(HeadCertificate signed)) {
            if (wants(record, proofs, index - 1)) {
                heads.certify(signed);
            }
        } else if (wants(record, proofs, index - 1)) {
            TopologyEdit edit = new TopologyEdit(topology, index, level >= Build.THIRD_LEVEL);
            if (record instanceof DirectoryRecord.Settled(Checkpoint checkpoint)) {
                edit.settle(checkpoint.body().shard(), checkpoint.body().generation());
            } else if (record instanceof DirectoryRecord.KeyInUse(Seal seal)) {
                edit.raiseFloor(seal.node(), seal.signer().rank());
            } else if (record instanceof DirectoryRecord.Founded report) {
                founded.add(topology, report);
            } else if (record instanceof DirectoryRecord.Presence report) {
                absences.withdraw(report, index);
            } else if (record instanceof DirectoryRecord.Absence report
                    && absences.add(topology, report, index, timeMillis)) {
                edit.vacate(report.node(), NodeState.ABSENT,
                        level >= Build.THIRD_LEVEL ? absences.sparesAway(topology, timeMillis) : Set.of());
            }
            topology = edit.result();
        }
    }

    private void apply(OpenedOrder order, Proofs proofs, long index, long entryMillis) {
        SignedCommand command = order.command();
        String objection = late.objection(order, levelBeforeEntry, entryMillis);
        // A provisioner does not get to date its own orders.
        boolean takesEntrysDate = order.byProvisioner() || Outcome.EXPIRED.equals(objection)
                || (command.timeMillis() == 0 && levelBeforeEntry >= Build.FIFTH_LEVEL);
        String actor = order.actor(level);
        int firstShard = accounts.nextShard();
        if (order.byProvisioner() && (objection == null || level >= Build.FIFTH_LEVEL)) {
            provisioners.charge(Objects.requireNonNull(order.credential()), order.bodyBytes());
        }
        String refusal = objection == null ? carryOut(order, proofs, index) : objection;
        // A provisioner's refused order may name a tenant that is out of its reach.
        if (objection == null && level >= Build.FIFTH_LEVEL && (refusal == null || !order.byProvisioner())) {
            late.latest.add(command, index, refusal == null);
        }
        outcomes.add(new Outcome(Notices.PENDING.equals(objection) ? Notices.idOf(command.id()) : command.id(), index,
                actor, takesEntrysDate ? entryMillis : command.timeMillis(), order.authority(), command.summary(),
                firstShard, refusal));
    }

    /** A recovery or a restore at this index may have lost orders. */
    void lostOrdersBefore(long index) {
        rules.pauseExpiry(level >= Build.FIFTH_LEVEL);
        if (level >= Build.FIFTH_LEVEL) {
            late.latest.voidAllBefore(index);
        }
    }

    /** Checks an order's signatures, and its signers' rights. */
    OpenedOrder open(@Nullable DirectoryRecord record) {
        if (record instanceof DirectoryRecord.Ordered(int epoch, byte[] body, byte[] signature)) {
            requireAuthority(epoch, SignedCommand.digest(cluster, epoch, body), signature);
            return new OpenedOrder(decode(body), epoch, null, body.length);
        }
        if (record instanceof DirectoryRecord.NamedOrder named && build.levelOf(named) <= level) {
            return openNamed(named);
        }
        throw new CommandRefusedException("that is not an order");
    }

    private OpenedOrder openNamed(DirectoryRecord.NamedOrder order) {
        DirectoryRecord.NamedOrder.Countersignature authority = order.byAuthority();
        Hash digest = DirectoryRecord.NamedOrder.digest(cluster, order.keyName(),
                authority == null ? null : authority.epoch(), order.body());
        Credential signer = authenticator.signer(order.keyName(), digest, order.signature());
        if (signer == null || signer.access() != (authority == null ? Access.PROVISIONER : Access.ADMIN)) {
            throw new CommandRefusedException(
                    "an order needs a provisioner's key, or an admin's together with the cluster's authority");
        }
        if (authority != null) {
            requireAuthority(authority.epoch(), digest, authority.signature());
            return new OpenedOrder(decode(order.body()), authority.epoch(), signer, order.body().length);
        }
        SignedCommand command = decode(order.body());
        provisioners.requireInReach(signer, command);
        if (outcomes.get(command.id()) == null) {
            provisioners.requireAllowance(signer);
        }
        return new OpenedOrder(command, provisioners.issuingAuthority(signer), signer, order.body().length);
    }

    private void requireAuthority(int epoch, Hash digest, byte[] signature) {
        Topology now = topology;
        require(epoch < now.authorities().size() && now.authorities().get(epoch).key().signed(digest, signature),
                () -> "the order is not signed by an authority of this cluster");
        require(epoch >= now.authorityFloor(), () -> "authority " + epoch
                + " has been retired; use the file that `hawser keys rotate --authority` rewrote");
        require(epoch >= orderFloor, () -> "authority " + epoch + " was reported stolen, and gives no more orders");
    }

    private SignedCommand decode(byte[] body) {
        try {
            SignedCommand command = WireReader.whole(body, SignedCommand::read);
            for (Change change : command.changes()) {
                require(build.levelOf(change) <= level, () -> "the order needs level " + build.levelOf(change)
                        + ", and the cluster is at level " + level
                        + "; upgrade every node, then run `hawser cluster upgrade`");
            }
            return command;
        } catch (MalformedException e) {
            throw new CommandRefusedException("the order does not decode (" + e.getMessage()
                    + "); if this command is newer than the nodes, upgrade them first");
        }
    }

    private @Nullable OpenedOrder openIfNew(DirectoryRecord record) {
        try {
            OpenedOrder order = open(record);
            return outcomes.get(order.command().id()) == null ? order : null;
        } catch (CommandRefusedException e) {
            return null;
        }
    }

    /** Returns why the order was refused, or null. */
    private @Nullable String carryOut(OpenedOrder order, Proofs proofs, long index) {
        SignedCommand command = order.command();
        int authority = order.authority();
        Accounts.Edit accounted = accounts.new Edit(order.byProvisioner());
        TopologyEdit placed = new TopologyEdit(topology, index, level >= Build.THIRD_LEVEL);
        RuleBook.Edit ruled = rules.new Edit(accounted, order.actor(level),
                command.timeMillis(), level >= Build.FIFTH_LEVEL);
        LeaderZones zonesAfter = leaderZones;
        ArchiveLocation archiveAfter = archive;
        ArchivePlace placeAfter = archivePlace;
        Eras erasAfter = eras;
        try {
            for (Change change : command.changes()) {
                switch (change) {
                    case Change.CreateTenant c -> accounted.create(c);
                    case Change.SetQuota c -> accounted.setQuota(c.tenant(), c.bytesPerSecond());
                    case Change.SetFrozen c -> accounted.setFrozen(c.tenant(), c.frozen());
                    case Change.OfRules c -> ruled.apply(c, archiveAfter != null);
                    case Change.ResumeExpiry _ -> ruled.resumeExpiry();
                    case Change.IssueCredential(Credential asked) -> {
                        if (level >= Build.FIFTH_LEVEL) {
                            asked.tenants().stream().sorted().forEach(ruled::requireNotDeleted);
                        }
                        accounted.issue(asked);
                    }
                    case Change.RevokeCredential c -> accounted.revoke(c.id());
                    case Change.AddNode c -> placed.add(c.node(), authority, eras.keyFloor());
                    case Change.DrainNode c -> placed.vacate(c.node(), NodeState.DRAINING);
                    case Change.RemoveNode c -> placed.remove(c);
                    case Change.RestoreNode c -> placed.restore(c.node());
                    case Change.SetAddresses c -> placed.readdress(c.nodes());
                    case Change.PreferLeaders(LeaderZones zones) -> {
                        String problem = zones.problem(placed.result());
                        require(problem == null, () -> String.valueOf(problem));
                        zonesAfter = zones;
                    }
                    case Change.IssueKey c -> placed.issue(c.key(), cluster);
                    case Change.RetireKeys c -> placed.raiseFloor(c.node(), c.floor());
                    case Change.PublishAuthority c -> placed.publish(c.authority(), cluster);
                    case Change.RetireAuthorities c -> placed.retireAuthorities(c.floor(), authority);
                    case Change.EndOrders _ -> require(placed.result().authorities().size() > authority + 1,
                            () -> "an authority cannot end its orders before it has a successor");
                    case Change.Place c -> placed.place(c);
                    case Change.Recall c -> placed.recall(c);
                    case Change.RaiseLevel c -> raise(c, command, proofs);
                    case Change.SetArchive c -> {
                        if (level >= Build.FIFTH_LEVEL) {
                            placeAfter = placeAfter.after(archiveAfter, c.location(), command.id(), index,
                                    command.changes().stream().anyMatch(Change.BeginEra.class::isInstance));
                        }
                        archiveAfter = c.location();
                    }
                    case Change.EndArchiveMove c -> {
                        require(c.location().isSamePlaceAs(archiveAfter), () -> "the archive is not " + c.location());
                        placeAfter = placeAfter.arrived();
                    }
                    case Change.BeginEra(Era era) -> {
                        // Anyone who has read the archive has this order, and could offer it to the old cluster.
                        require(era.term() == term && term > erasAfter.term(),
                                () -> "an era begins only in the cluster that was restored for it");
                        placed.begin(era, authority);
                        erasAfter = erasAfter.with(era);
                    }
                    case Change.Premise c -> placed.presume(c.topology());
                    case Change.Remark _,Change.AsOf _ -> {
                        // The order's outcome is their whole effect.
                    }
                }
            }
            placed.requireNoSeatLost();
        } catch (CommandRefusedException refusal) {
            return refusal.getMessage();
        }
        provisioners.admit(command.changes(), authority);
        accounted.commit();
        ruled.commit();
        leaderZones = zonesAfter;
        archivePlace = placeAfter;
        archive = archiveAfter;
        if (erasAfter.term() != eras.term()) {
            if (level >= Build.FIFTH_LEVEL) {
                founded.beginEra();
            }
            lostOrdersBefore(index);
        }
        eras = erasAfter;
        grants.add(index, command.changes());
        if (command.changes().contains(new Change.EndOrders())) {
            orderFloor = authority + 1;
        }
        topology = placed.result();
        return null;
    }

    /** A node that was added after the consents were gathered has given none, so the order is refused. */
    private void raise(Change.RaiseLevel raise, SignedCommand command, Proofs proofs) {
        require(command.changes().size() == 1, () -> "a rise in level must be an order of its own");
        require(raise.level() > level, () -> "the cluster is already at level " + level);
        Hash statement = Change.RaiseLevel.digest(cluster, command.id(), raise.level());
        Set<Integer> consenting = raise.consents().stream()
                .filter(seal -> !proofs.isRetired(seal) && proofs.verifies(seal, statement)).map(Seal::node)
                .collect(Collectors.toSet());
        List<Integer> missing = topology.members().stream().map(NodeEntry::id).filter(id -> !consenting.contains(id))
                .toList();
        require(missing.isEmpty(), () -> "nodes " + missing + " have not shown that they know level " + raise.level()
                + "; run the command again");
        if (raise.level() > build.newestLevel()) {
            throw new UnknownLevelException(raise.level(), build);
        }
        if (raise.level() >= Build.FIFTH_LEVEL && accounts.tenants.size() == 0) {
            founded.require();
        }
        level = raise.level();
    }
}
