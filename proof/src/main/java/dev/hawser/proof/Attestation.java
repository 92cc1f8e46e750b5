package dev.hawser.proof;

import dev.hawser.api.Limits;
import dev.hawser.api.ShardRange;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the directory says of one tenant: its id, its shards, and who the members of those were. None of it changes. */
public record Attestation(String tenant, Id128 id, ShardRange shards, List<Seats> seats) {
    /**
     * One generation of one shard. An item with no voters dates the one before it: in place of a generation it has the
     * directory version that ordered those members. Verifiers that do not know this pass over it.
     */
    public record Seats(int shard, int generation, List<Integer> voters) {}

    /** Returns null if this copy of the directory does not yet know a generation that a checkpoint names. */
    public static @Nullable Attestation of(Directory directory, Tenant tenant, List<CheckpointBody> bodies) {
        List<Seats> seats = new ArrayList<>();
        for (CheckpointBody body : bodies) {
            List<Integer> voters = directory.voters(body.shard(), body.generation());
            if (voters == null) {
                return null;
            }
            seats.add(new Seats(body.shard(), body.generation(), voters));
            if (directory.level() >= Build.THIRD_LEVEL && IntStream.range(0, body.generation()).anyMatch(
                    earlier -> Shards.majority(Objects.requireNonNull(directory.voters(body.shard(), earlier))
                            .size()) > Shards.majority(voters.size()))) {
                seats.add(new Seats(body.shard(), Math.toIntExact(directory.orderedAt(body.shard(), body.generation())),
                        List.of()));
            }
        }
        return new Attestation(tenant.name(), tenant.id(), tenant.shards(), seats);
    }

    /** The version that ordered a generation which needs fewer signers than an earlier one did, or else 0. */
    long orderedAt(Seats generation) {
        int next = seats.indexOf(generation) + 1;
        return next < seats.size() && seats.get(next).voters.isEmpty() ? seats.get(next).generation : 0;
    }

    boolean isFormat4() {
        return !shards.keyDelimiter().isEmpty();
    }

    public Hash digest(Hash cluster) {
        return Sha256.of(write(cluster.write(Domain.ATTESTATION.begin())));
    }

    WireWriter write(WireWriter out) {
        shards.write(id.write(out.string(tenant)));
        return out.list(seats, (each, to) -> to.number(each.shard).number(each.generation).numbers(each.voters));
    }

    static Attestation read(WireReader in) {
        return new Attestation(in.string(), Id128.read(in), ShardRange.read(in), in.list(2 * Limits.TENANT_SHARDS,
                from -> new Seats(from.smallNumber(), from.smallNumber(), from.numbers(Shards.MAX_MEMBERS))));
    }
}
