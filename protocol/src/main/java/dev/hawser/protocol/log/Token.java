package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Names one committed entry for one tenant. A replica compares it with its own log; it moves nothing. The check value
 * ties it to the cluster and the tenant's secret id, so a token from elsewhere is refused without a look at any log.
 */
public record Token(int shard, LogPosition position) {
    private static final int FORMAT = 1;
    private static final int MAX_CHARS = 160;

    public String encode(Hash cluster, Id128 tenantId) {
        Id128 check = check(cluster, tenantId);
        WireWriter out = check.write(position.write(new WireWriter(80).u8(FORMAT).number(shard)));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }

    /** Returns null unless the text is a token of this cluster and tenant. */
    public static @Nullable Token decode(String text, Hash cluster, Id128 tenantId) {
        Token token = decodeUnchecked(text);
        // Comparing the text also refuses other spellings of the same bytes.
        return token != null
                && MessageDigest.isEqual(token.encode(cluster, tenantId).getBytes(StandardCharsets.US_ASCII),
                        text.getBytes(StandardCharsets.US_ASCII)) ? token : null;
    }

    /** Whether the text could be some tenant's token. */
    public static boolean isWellFormed(String text) {
        return decodeUnchecked(text) != null;
    }

    /** What the text names if it is anybody's token, or null if it cannot be one. Only a log can tell whether it is. */
    public static @Nullable Token decodeUnchecked(String text) {
        if (text.length() > MAX_CHARS) {
            return null;
        }
        try {
            WireReader in = new WireReader(Base64.getUrlDecoder().decode(text));
            WireReader.require(in.u8() == FORMAT, "unknown token format");
            Token token = new Token(in.smallNumber(), LogPosition.read(in));
            var unusedCheck = Id128.read(in);
            return in.hasMore() ? null : token;
        } catch (MalformedException | IllegalArgumentException e) {
            return null;
        }
    }

    private Id128 check(Hash cluster, Id128 tenantId) {
        return Id128.of(Sha256.of(position.write(tenantId.write(cluster.write(Domain.TOKEN.begin())).number(shard))));
    }
}
