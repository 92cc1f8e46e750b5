package dev.hawser.proof;

import dev.hawser.api.Limits;
import dev.hawser.api.ShardRange;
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
import org.jspecify.annotations.Nullable;

/** What the directory says of one tenant: its id, its shards, and who the members of those were. None of it changes. */
public record Attestation(String tenant, Id128 id, ShardRange shards, List<Seats> seats) {
    /** One generation of one shard. */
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
        }
        return new Attestation(tenant.name(), tenant.id(), tenant.shards(), seats);
    }

    public Hash digest(Hash cluster) {
        return Sha256.of(write(cluster.write(Domain.ATTESTATION.begin())));
    }

    WireWriter write(WireWriter out) {
        shards.write(id.write(out.string(tenant)));
        return out.list(seats, (each, to) -> to.number(each.shard).number(each.generation).numbers(each.voters));
    }

    static Attestation read(WireReader in) {
        return new Attestation(in.string(), Id128.read(in), ShardRange.read(in), in.list(Limits.TENANT_SHARDS,
                from -> new Seats(from.smallNumber(), from.smallNumber(), from.numbers(Shards.MAX_MEMBERS))));
    }
}
