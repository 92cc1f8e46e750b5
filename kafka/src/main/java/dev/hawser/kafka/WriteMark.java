package dev.hawser.kafka;

import dev.hawser.client.Reliance;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.UUID;

/**
 * How much of each shard's log a sink task relied on when it committed an offset. Kafka stores it, so the form can never change:
 * {@code SCOPE.RELIANCES}, or {@code SCOPE~DIGEST} of their guards alone where those would be too long.
 */
record WriteMark(String text) {
    static WriteMark of(String scope, List<Reliance> reliances, int mostChars) {
        String text = hash(scope) + "." + Base64.getUrlEncoder().withoutPadding()
                .encodeToString(Reliance.write(reliances, new WireWriter()).toBytes());
        return text.length() <= mostChars ? new WriteMark(text) : digest(scope, reliances);
    }

    /** It changes whenever all of a shard's members restart. */
    static WriteMark digest(String scope, List<Reliance> reliances) {
        return new WriteMark(hash(scope) + "~"
                + hash(reliances.stream().map(each -> each.shard() + " " + each.part().guard()).toList().toString()));
    }

    private static String hash(String text) {
        return Long
                .toHexString(UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits());
    }

    boolean isOf(String scope) {
        return text.startsWith(hash(scope));
    }

    boolean isDigest() {
        return text.contains("~");
    }

    /** None of a digest. */
    List<Reliance> reliances() {
        return Reliance.read(
                new WireReader(Base64.getUrlDecoder().decode(isDigest() ? "" : text.substring(text.indexOf('.') + 1))));
    }
}
