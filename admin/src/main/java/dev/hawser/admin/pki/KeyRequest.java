package dev.hawser.admin.pki;

import dev.hawser.transport.Identity;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A node's next public keys, and the {@code https-names} that it wants certified beside its hosts. */
public record KeyRequest(PublicKeys keys, List<String> names) {
    /** An order holds the certificates of many nodes. */
    private static final int MOST_CHARACTERS = 1000;
    private static final int MOST_IN_A_NAME = 253;
    private static final String LABEL = "[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?";

    /** Parses names and addresses between commas; throws {@link IllegalArgumentException} with the cause. */
    public static List<String> parseNames(String text) {
        if (text.length() > MOST_CHARACTERS) {
            throw new IllegalArgumentException("the names may have " + MOST_CHARACTERS + " characters in all");
        }
        return Stream.of(text.split("[,\\h]+")).filter(name -> !name.isEmpty()).map(KeyRequest::name).distinct()
                .toList();
    }

    private static String name(String text) {
        String name = text.toLowerCase(Locale.ROOT).replaceFirst("^\\[(.*)]$", "$1");
        boolean isHost = name.length() <= MOST_IN_A_NAME && name.matches("(" + LABEL + "\\.)*" + LABEL);
        if (!isHost && !(name.matches("[0-9a-f:.]+") && NetUtil.isValidIpV6Address(name))) {
            throw new IllegalArgumentException("\"" + text + "\" is not a host name or IP address; give no scheme,"
                    + " port or wildcard");
        }
        if (name.endsWith(Identity.HTTPS_DOMAIN)) {
            throw new IllegalArgumentException("names under " + Identity.HTTPS_DOMAIN + " are Hawser's own");
        }
        return name;
    }

    /** Leaves out other nodes' hosts. With a certificate for one, a node on the path could take that node's callers and their keys. */
    public KeyRequest without(Collection<String> othersHosts) {
        Set<String> taken = othersHosts.stream().map(KeyRequest::canonical).collect(Collectors.toSet());
        return new KeyRequest(keys, names.stream().filter(name -> !taken.contains(canonical(name))).toList());
    }

    private static String canonical(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address != null ? address.getHostAddress() : host.toLowerCase(Locale.ROOT);
    }

    /** Without names it is the keys alone, which is all that an earlier release reads. */
    public byte[] encode() {
        WireWriter out = keys.write(new WireWriter());
        return (names.isEmpty() ? out : out.string(String.join(",", names))).toBytes();
    }

    public static KeyRequest decode(byte[] bytes) {
        try {
            return WireReader.whole(bytes,
                    in -> new KeyRequest(PublicKeys.read(in), parseNames(in.hasMore() ? in.string() : "")));
        } catch (IllegalArgumentException e) {
            throw new MalformedException("it asks for a name that cannot be certified");
        }
    }
}
