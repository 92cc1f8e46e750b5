package dev.hawser.api;

import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a client shows in place of a signing {@link Key}: the key's signature on one node and the rank of the certificate
 * that this node showed. No other node takes it, and that node only on a connection where it showed that certificate.
 *
 * @param name the key's {@link Key#name()}
 * @param notBefore the key's, which is a hint and is not signed
 */
public record Pass(int node, long rank, byte[] name, long notBefore, byte[] signature) {
    public static final int SIGNATURE_BYTES = 64;
    private static final int NAME_BYTES = Key.NAME_BYTES;
    private static final int BYTES = NAME_BYTES + Long.BYTES + SIGNATURE_BYTES;
    private static final String PREFIX = "hp_";
    private static final Pattern ADDRESSEE = Pattern.compile(PREFIX + "(\\d{1,9})_(\\d{1,18})\\.");

    /** Whether the text would be judged as a pass. */
    public static boolean isOne(String text) {
        return text.startsWith(PREFIX);
    }

    /** How the text of every pass for this certificate begins, and of no other. */
    public static String addressee(int node, long rank) {
        return PREFIX + node + "_" + rank + ".";
    }

    /** Returns null unless the text is a well-formed pass. It does not check the signature. */
    public static @Nullable Pass parse(String text) {
        Matcher start = ADDRESSEE.matcher(text);
        byte[] bytes = start.lookingAt() ? Key.decode(text, start.end(), BYTES) : null;
        return bytes == null
                ? null
                : new Pass(Integer.parseInt(start.group(1)), Long.parseLong(start.group(2)),
                        Arrays.copyOf(bytes, NAME_BYTES), ByteBuffer.wrap(bytes).getLong(NAME_BYTES),
                        Arrays.copyOfRange(bytes, BYTES - SIGNATURE_BYTES, BYTES));
    }

    public String text() {
        return addressee(node, rank) + Base64.getUrlEncoder()
                .encodeToString(ByteBuffer.allocate(BYTES).put(name).putLong(notBefore).put(signature).array());
    }

    public byte[] publicKey() {
        return Arrays.copyOfRange(name, Key.TAG_BYTES, NAME_BYTES);
    }

    /** What is signed. {@code cluster} is the cluster's id, in hex. */
    public byte[] digest(String cluster) {
        return Key.sha256(new WireWriter().string("hw1.pass").string(cluster).number(node).i64(rank).raw(name));
    }
}
