package dev.hawser.client;

import dev.hawser.api.Retirements;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.client.files.SettingsFile;
import dev.hawser.client.files.TrustRootFile;
import dev.hawser.transport.Der;
import dev.hawser.transport.Identity;
import dev.hawser.transport.TlsKey;
import dev.hawser.transport.Trust;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All that a client needs to reach one cluster.
 *
 * @param cluster the cluster's id, in hex
 * @param seeds client addresses of some nodes
 * @param roots the authorities whose nodes are trusted
 * @param certificate opens the client port, and grants nothing
 * @param key the credential that authorises requests
 * @param authorities the cluster's root secrets, oldest first; only an admin profile has any
 * @param retirements the keys that were retired when the profile was last written
 */
public record Profile(String cluster, List<String> seeds, List<X509Certificate> roots, TlsKey certificate, String key,
        List<AuthoritySecret> authorities, Retirements retirements) {
    private static final List<String> NAMES = Stream.concat(TrustRootFile.SETTINGS.stream(),
            Stream.of("seeds", "key", "trust", "certificate", "certificate-key", "authority")).toList();

    /** What errors name in place of a file. */
    private static final Path NO_FILE = Path.of("the profile");

    public Profile {
        seeds = List.copyOf(seeds);
        roots = List.copyOf(roots);
        authorities = List.copyOf(authorities);
    }

    /** A profile that knows of no retirement. */
    public Profile(String cluster, List<String> seeds, List<X509Certificate> roots, TlsKey certificate, String key,
            List<AuthoritySecret> authorities) {
        this(cluster, seeds, roots, certificate, key, authorities, Retirements.NONE);
    }

    /** One authority epoch's secrets, in an encoding that only admin commands read. */
    public record AuthoritySecret(byte[] bytes) {}

    public static Profile load(Path path) throws IOException {
        return parse(path, SettingsFile.text(path, "profile"));
    }

    /** From the text of a profile, as a secret store or {@link #text()} gives it. */
    public static Profile parse(String text) throws IOException {
        return parse(NO_FILE, SettingsFile.withoutMark(text));
    }

    /** Reads the stream to its end, and leaves it open. */
    public static Profile read(InputStream in) throws IOException {
        return parse(NO_FILE, SettingsFile.text(in, "profile"));
    }

    private static Profile parse(Path path, String text) throws IOException {
        SettingsFile file = new SettingsFile(path, text, "profile", NAMES);
        TrustRootFile root = TrustRootFile.read(path, file);
        return new Profile(root.cluster(), file.required("seeds", Profile::seeds),
                file.atLeastOne("trust", SettingsFile::certificate),
                new TlsKey(file.required("certificate-key", value -> Der.privateKey(SettingsFile.decode(value))),
                        file.atLeastOne("certificate", SettingsFile::certificate)),
                file.required("key", value -> value),
                file.all("authority", value -> new AuthoritySecret(SettingsFile.decode(value))), root.retirements());
    }

    /** Replaces the file in one step, readable only by its owner. */
    public void save(Path path) throws IOException {
        PrivateFiles.replace(path, text());
    }

    /** The file's content, secrets included. */
    public String text() {
        List<String> lines = new ArrayList<>(List.of("# A Hawser profile. It holds secrets: keep it private.",
                "cluster = " + cluster, "seeds = " + String.join(", ", seeds), "key = " + key));
        roots.forEach(root -> lines.add("trust = " + SettingsFile.encode(root)));
        certificate.chain().forEach(link -> lines.add("certificate = " + SettingsFile.encode(link)));
        lines.add("certificate-key = " + SettingsFile.encode(certificate.key().getEncoded()));
        authorities.forEach(secret -> lines.add("authority = " + SettingsFile.encode(secret.bytes())));
        lines.addAll(TrustRootFile.lines(retirements));
        return String.join("\n", lines) + "\n";
    }

    /** A profile to hand out: the same cluster under another credential, without the authority's secrets. */
    public Profile withKey(String credential) {
        return new Profile(cluster, seeds, roots, certificate, credential, List.of(), retirements);
    }

    public Profile withSeeds(List<String> addresses) {
        return new Profile(cluster, List.copyOf(addresses), roots, certificate, key, authorities, retirements);
    }

    /** Takes the retirements, unless the profile has those of a later directory. */
    public Profile withRetirements(Retirements seen) {
        return seen.version() < retirements.version()
                ? this
                : new Profile(cluster, seeds, roots, certificate, key, authorities, seen);
    }

    /** A new context for {@link NodeConnection#open}. It is slow to make, so keep it. */
    public SslContext tls() {
        return certificate.dialling(new Trust(cluster, Set.of(Identity.Role.NODE), () -> roots));
    }

    @Override
    public String toString() {
        return "Profile[cluster " + cluster + ", seeds " + seeds + "]";
    }

    private static List<String> seeds(String value) {
        List<String> seeds = SettingsFile.addresses(value);
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("name at least one node's client address, as host:port");
        }
        return seeds;
    }
}
