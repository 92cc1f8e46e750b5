package dev.hawser.sim.faults;

import dev.hawser.api.KeyRank;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.DirectoryTree;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.directory.Directory;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.World;
import dev.hawser.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds objects to the archive's store, as anyone can who may write there, with keys that have no say in the shard. */
public final class StoreForger {
    /** Whose keys sign. */
    public enum Thief {
        /** Keys that nobody has enrolled. */
        NOBODY,
        /** The keys in force of one node that is no member. */
        OUTSIDER,
        /** A retired authority, and the keys that it enrols. */
        RETIRED
    }

    private static final int UNKNOWN = 999;

    private final World world;
    private final Dice dice;
    /** Words by which a complaint shows that it is about a forgery. */
    private final Set<String> marks = new HashSet<>();

    public StoreForger(World world, Dice dice) {
        this.world = world;
        this.dice = dice;
    }

    private Catalog catalog() {
        return new Catalog(world.archive.faultless(), world.history.directory().eras().term());
    }

    /** Any one forgery. Keys count as retired only once the archive shows it, since a restore has no other way to hear. */
    public void any(int shard) {
        Thief thief = dice.pick(List.of(Thief.values()));
        if (catalog().directory().isEmpty() || (thief == Thief.RETIRED && !isRetiredInArchive())) {
            return;
        }
        world.trace(() -> "the store gets a forgery of shard " + shard + " by " + thief);
        if (dice.oneIn(2)) {
            if (shard == Shards.DIRECTORY) {
                delta(thief, dice.oneIn(2));
            } else {
                certificate(shard, thief, dice.oneIn(2));
            }
        } else if (shard != Shards.DIRECTORY || thief != Thief.RETIRED) {
            // A retired authority's record of the directory looks like an honest put-back, so the operator must choose.
            recovery(shard, thief);
        }
    }

    private boolean isRetiredInArchive() {
        return new DirectoryTree(catalog(), world.keys.genesis(), (_, _) -> true).branches().stream()
                .allMatch(branch -> branch.directory().authorityFloor() > 0);
    }

    /** A restore reports an object that it cannot believe as damage. Returns any other damage, or null. */
    public @Nullable String unexplained(@Nullable String damage) {
        return damage == null || marks.stream().anyMatch(damage::contains) ? null : damage;
    }

    /** A certificate of a base that goes on from the shard's newest, by its members or by those of a move that nobody ordered. */
    public void certificate(int shard, Thief thief, boolean afterAMove) {
        Directory directory = world.history.directory();
        ArchiveStatement newest = new StoreGate(catalog(), directory, new Proofs(directory), _ -> {})
                .certificates(shard)
                .map(ArchiveCertificate::statement)
                .filter(each -> each.end().index() <= world.history.log(shard).size())
                .findFirst().orElse(null);
        if (newest == null) {
            return;
        }
        int generation = directory.settledGeneration(shard);
        ArchiveStatement statement = new ArchiveStatement(shard, afterAMove ? UNKNOWN : generation, newest.base(),
                new LogPosition(newest.end().term(), newest.end().index() + 1_000_000, newest.base()),
                newest.previous());
        var certificate = new ArchiveCertificate(statement,
                seals(shard, thief, afterAMove, statement.digest(world.cluster())));
        marks.add(Catalog.mark(certificate.write(new WireWriter()).toBytes()));
        catalog().put(certificate, dice);
    }

    /** A delta that goes on from the archive's directory with its last entry again. It is sealed as a certificate would be. */
    public void delta(Thief thief, boolean afterAMove) {
        List<Delta> archived = new DirectoryTree(catalog(), world.keys.genesis(), (_, _) -> true).branches().getFirst()
                .deltas();
        if (archived.isEmpty()) {
            return;
        }
        Entry last = archived.getLast().entries().getLast();
        Entry next = new Entry(world.cluster(), Shards.DIRECTORY, last.position().term(), last.index() + 1, last.hash(),
                last.body());
        CheckpointBody body = new CheckpointBody(Shards.DIRECTORY, next.position(),
                afterAMove ? UNKNOWN : world.history.directory().settledGeneration(Shards.DIRECTORY));
        WireWriter out = new WireWriter();
        new Delta(List.of(next),
                new Checkpoint(body, seals(Shards.DIRECTORY, thief, afterAMove, body.digest(world.cluster()))))
                .write(out);
        marks.add(Catalog.mark(List.of(out.toBytes())));
        catalog().putDirectory(next.index(), next.index(), List.of(out.toBytes()), dice);
    }

    private List<Seal> seals(int shard, Thief thief, boolean afterAMove, Hash digest) {
        Directory directory = world.history.directory();
        List<Integer> members = Objects.requireNonNull(directory.voters(shard, directory.settledGeneration(shard)));
        Stream<Signer> signers = switch (thief) {
            case NOBODY -> members.stream().map(node -> {
                SigningKey key = SigningKey.generate(dice);
                return new Signer(world.cluster(),
                        KeyCertificate.issue(world.cluster(), key, node, directory.keyFloor(node), key.publicKey()),
                        key);
            });
            case OUTSIDER ->
                Stream.of(world.keys.signer(UNKNOWN, KeyRank.of(directory.topology().authorities().size() - 1, 1)));
            case RETIRED -> (afterAMove ? Stream.of(UNKNOWN) : members.stream())
                    .map(node -> world.keys.signer(node, KeyRank.of(0, 1)));
        };
        return signers.map(signer -> signer.seal(digest)).toList();
    }

    /** The record of a put-back that gave up the whole shard. */
    public void recovery(int shard, Thief thief) {
        var fork = new RecoveryRecord.Fork(Id128.random(dice), LogPosition.origin(world.cluster(), shard), 0, false);
        RecoveryRecord record = RecoveryRecord.NONE.fork(shard, fork, List.of(), List.of(1));
        marks.add(RecoveryRecord.name(record.id()));
        catalog().put(thief == Thief.RETIRED
                ? record.signed(world.cluster(), 0, world.keys.authority(0))
                : record.signed(world.cluster(), world.history.directory().authorityFloor(), SigningKey.generate(dice)),
                dice);
    }
}
