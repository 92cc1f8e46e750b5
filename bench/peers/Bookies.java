import java.io.DataInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.apache.bookkeeper.conf.AbstractConfiguration;

/** Where the five bookies are, and the settings that they and their clients share. bench/bookkeeper sets the properties. */
final class Bookies {
    static final List<String> HOSTS = List.of(System.getProperty("hosts").split(","));
    private static final int PORT = Integer.getInteger("port");
    private static final Path KIT = Path.of(System.getProperty("kit"));
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final int TIMEOUT_MILLIS = 10_000;

    private Bookies() {}

    static InetSocketAddress zooKeeper() {
        return new InetSocketAddress(HOSTS.getFirst(), PORT);
    }

    /** Bookies count from 1. */
    static InetSocketAddress address(int bookie) {
        return new InetSocketAddress(HOSTS.get(bookie - 1), PORT + bookie);
    }

    /** Where a bookie tells whoever connects its CPU time, in nanoseconds. */
    static InetSocketAddress cpuAddress(int bookie) {
        return new InetSocketAddress(HOSTS.get(bookie - 1), PORT + HOSTS.size() + bookie);
    }

    /** Applies the common settings, then those in a file of the kit, then the user's own. */
    static <T extends AbstractConfiguration<T>> T configure(T configuration, String file) throws IOException {
        Properties settings = new Properties();
        settings.load(new StringReader("""
                zkTimeout=30000
                tlsProviderFactoryClass=org.apache.bookkeeper.tls.TLSContextFactory
                tlsProvider=OpenSSL
                tlsEnabledProtocols=TLSv1.3
                tlsClientAuthentication=true
                """));
        settings.put("metadataServiceUri", "zk+hierarchical://" + HOSTS.getFirst() + ":" + PORT + "/ledgers");
        for (String store : List.of("tlsKeyStore", "tlsTrustStore")) {
            settings.put(store, KIT.resolve("tls.p12").toString());
            settings.put(store + "Type", "PKCS12");
            settings.put(store + "PasswordPath", KIT.resolve("tls.password").toString());
        }
        try (var tuning = Files.newBufferedReader(KIT.resolve("peers").resolve(file))) {
            settings.load(tuning);
        }
        settings.load(new StringReader(System.getProperty("settings").replace(' ', '\n')));
        settings.forEach((key, value) -> configuration.setProperty((String) key, value));
        return configuration;
    }

    /** The machines start in any order, so a failure means "not yet" until the time is up. */
    static <T> T await(String what, Callable<T> attempt) throws InterruptedException {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (true) {
            try {
                return attempt.call();
            } catch (Exception notYet) {
                if (Instant.now().isAfter(deadline)) {
                    throw new IllegalStateException("gave up waiting for " + what, notYet);
                }
                Thread.sleep(200);
            }
        }
    }

    /** A bookie answers once it serves. */
    static Duration cpu(int bookie) throws IOException {
        try (var socket = new Socket()) {
            socket.connect(cpuAddress(bookie), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            return Duration.ofNanos(new DataInputStream(socket.getInputStream()).readLong());
        }
    }
}
