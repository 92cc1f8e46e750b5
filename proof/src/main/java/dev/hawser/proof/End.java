package dev.hawser.proof;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * One member's answer to an export's challenge: when it saw the challenge, its shard had committed nothing past this
 * position. It finds the position by a quorum read, so an old disk or a seat that it has lost gives no answer.
 *
 * @param timeMillis its clock when it saw the challenge
 */
public record End(LogPosition position, long timeMillis, Seal seal) {
    public static final int MAX_CHALLENGE_BYTES = 1024;

    /** What is wrong with a challenge, or null. */
    public static @Nullable String challengeProblem(String challenge) {
        int bytes = challenge.getBytes(StandardCharsets.UTF_8).length;
        return bytes >= 1 && bytes <= MAX_CHALLENGE_BYTES
                ? null
                : "a challenge has 1 to " + MAX_CHALLENGE_BYTES + " bytes, not " + bytes;
    }

    public static Hash statement(Hash cluster, Id128 tenantId, String challenge, int shard, LogPosition position,
            long timeMillis) {
        WireWriter out = tenantId.write(cluster.write(Domain.END.begin())).string(challenge).number(shard);
        return Sha256.of(position.write(out).number(timeMillis));
    }

    public void write(WireWriter out) {
        seal.write(position.write(out).number(timeMillis));
    }

    public static End read(WireReader in) {
        return new End(LogPosition.read(in), in.number(), Seal.read(in));
    }
}
