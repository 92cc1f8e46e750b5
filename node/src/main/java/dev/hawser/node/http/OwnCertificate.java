package dev.hawser.node.http;

import dev.hawser.admin.pki.PemFiles;
import dev.hawser.node.config.HttpsSettings;
import dev.hawser.node.runtime.Alarms;
import dev.hawser.transport.TlsKey;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The operator's HTTPS certificate. It follows its files, and keeps the last good one while they cannot be used. */
final class OwnCertificate {
    private static final Duration EXPIRY_WARNING = Duration.ofDays(7);

    private final HttpsSettings.Own paths;
    private final Alarms alarms;
    private PemFiles inUse;
    private PemFiles lastRead;
    private volatile List<X509Certificate> chain;
    private @Nullable String alarm;
    private volatile SslContext tls;

    /** An expired certificate only raises an alarm, since the node's shards must not stop for it. */
    OwnCertificate(HttpsSettings.Own paths, Alarms alarms) throws IOException {
        this.paths = paths;
        this.alarms = alarms;
        inUse = PemFiles.read(paths.certificate(), paths.key());
        lastRead = inUse;
        TlsKey key = inUse.parse();
        chain = key.chain();
        tls = key.serving();
    }

    SslContext tls() {
        return tls;
    }

    Instant expiry() {
        return chain.getFirst().getNotAfter().toInstant();
    }

    /** Reads the files, always on one thread. It compares what they hold, since a renewal may swap a link or keep the time of change. */
    void review() {
        String trouble = null;
        try {
            PemFiles before = lastRead;
            lastRead = PemFiles.read(paths.certificate(), paths.key());
            // A chain that is still being written can look whole, so the files must stand still first.
            if (!lastRead.equals(before)) {
                return;
            }
            if (!lastRead.equals(inUse)) {
                adopt(lastRead);
            }
        } catch (IOException | UncheckedIOException e) {
            trouble = "HTTPS keeps its last good certificate, because " + e.getMessage();
        }
        report(trouble != null ? trouble : aboutDates());
    }

    private void adopt(PemFiles files) throws IOException {
        TlsKey key = files.parse();
        X509Certificate next = key.chain().getFirst();
        if (!isValid(next, Duration.ZERO)) {
            throw new IOException("the one in " + paths.certificate() + " is " + validity(next));
        }
        // Callers may hold a root, but an intermediate that they were shown until now they will need again.
        if (issuer(next, key.chain()).isEmpty() && issuer(next, chain).filter(each -> !isRoot(each)).isPresent()) {
            throw new IOException("the chain in " + paths.certificate() + " is cut short: it lacks "
                    + next.getIssuerX500Principal());
        }
        tls = key.serving();
        inUse = files;
        chain = key.chain();
        alarms.log("HTTPS now shows the certificate in " + paths.certificate() + ", " + validity(next));
    }

    private static Optional<X509Certificate> issuer(X509Certificate certificate, List<X509Certificate> among) {
        return among.stream()
                .filter(each -> each.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
                .findFirst();
    }

    private static boolean isRoot(X509Certificate certificate) {
        return certificate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
    }

    /** A certificate that lasts only days is renewed late, so it is not warned of before its last tenth. */
    private @Nullable String aboutDates() {
        X509Certificate leaf = chain.getFirst();
        Duration tenth = Duration.between(leaf.getNotBefore().toInstant(), leaf.getNotAfter().toInstant())
                .dividedBy(10);
        return isValid(leaf, tenth.compareTo(EXPIRY_WARNING) < 0 ? tenth : EXPIRY_WARNING)
                ? null
                : "renew " + paths.certificate() + ": it is " + validity(leaf);
    }

    private static boolean isValid(X509Certificate certificate, Duration forAtLeast) {
        Instant now = Instant.now();
        return !now.isBefore(certificate.getNotBefore().toInstant())
                && now.plus(forAtLeast).isBefore(certificate.getNotAfter().toInstant());
    }

    private static String validity(X509Certificate certificate) {
        return "valid from " + certificate.getNotBefore().toInstant() + " to " + certificate.getNotAfter().toInstant();
    }

    private void report(@Nullable String trouble) {
        if (alarm != null && !alarm.equals(trouble)) {
            alarms.clear(alarm);
        }
        alarm = trouble;
        if (trouble != null) {
            alarms.raise(trouble);
        }
    }
}
