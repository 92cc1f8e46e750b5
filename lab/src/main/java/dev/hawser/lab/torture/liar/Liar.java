package dev.hawser.lab.torture.liar;

import dev.hawser.client.Profile;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.lab.demo.StolenLink;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.lab.torture.load.DirectLinks;
import dev.hawser.node.keys.NodeKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Someone with a copy of a node's keys, who answers in its place on the client port and on HTTPS.
 *
 * <p>Nothing is promised against a member that lies, so it tells the truth or nothing until the key is retired. It
 * takes its place before then, so that it holds connections which clients opened to a member.
 */
public final class Liar implements AutoCloseable {
    private static final Duration RELAY_LIMIT = Duration.ofMinutes(1);

    private final int node;
    private final Recorder recorder;
    private final DirectLinks links;
    private final LyingClientPort clientPort;
    private final LyingHttps https;

    /** Copies the keys that the node has now. {@code real} has the addresses at which the node itself listens. */
    public Liar(NodeSpec real, Path nodeConfig, Profile profile, Recorder recorder) throws IOException {
        NodeKeys keys = StolenLink.keysOf(nodeConfig);
        this.node = real.id();
        this.recorder = recorder;
        links = new DirectLinks(profile);
        clientPort = new LyingClientPort(node, keys, request -> links.send(real, request, RELAY_LIMIT), recorder);
        https = new LyingHttps(node, keys.https(), recorder);
    }

    public int clientPort() {
        return clientPort.port();
    }

    public int httpsPort() {
        return https.port();
    }

    /** From now on it keeps appends, reads and feeds waiting, and gives no news of the routes. */
    public void hold() {
        clientPort.hold();
    }

    /** From now on it answers falsely, what it held included, and records each tenant's request that it is sent. */
    public void lieToClients() {
        clientPort.lie();
    }

    /** The same for HTTPS. */
    public void lieToHttpsCallers() {
        https.lie();
    }

    @Override
    public void close() {
        clientPort.close();
        https.close();
        links.close();
        recorder.add(new Line.Liar(node, clientPort.relayed.sum(), clientPort.lied.sum()));
    }
}
