package dev.hawser.admin.pki;

import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.transport.Der;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;

/**
 * The two chains of one TLS key, each leaf first. Nodes and Hawser's clients know each other by a URN in the leaf, and
 * Go refuses a URN under any name constraint, so HTTPS has a leaf of its own.
 */
public record NodeChains(List<X509Certificate> links, List<X509Certificate> https) {
    /** The HTTPS leaf comes last, where earlier releases ignore it. A key that they issued has none. */
    public static NodeChains of(IssuedKey issued) {
        List<X509Certificate> all = Der.chain(issued.certificates());
        if (all.size() == 1 || all.getLast().getBasicConstraints() >= 0) {
            return new NodeChains(all, all);
        }
        List<X509Certificate> links = all.subList(0, all.size() - 1);
        // One cross-certificate at most: GnuTLS looks for a root only at a chain's end, and would miss the current one.
        return new NodeChains(links, Stream.concat(Stream.of(all.getLast()), links.stream().skip(1).limit(1)).toList());
    }
}
