package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Pass;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.records.Credential;
import dev.hawser.node.config.HttpsSettings;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.node.runtime.NodeContext;
import dev.hawser.node.runtime.NodeThreads;
import dev.hawser.node.runtime.PayerRules;
import dev.hawser.pools.Payer;
import dev.hawser.transport.HandshakeBudget;
import dev.hawser.transport.KeyWear;
import dev.hawser.transport.LossWatch;
import dev.hawser.transport.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's HTTPS port. Until the first caller comes, it is only a listening socket. */
public final class HttpServer implements AutoCloseable {
    /** Several failovers long, and shorter than most HTTP clients' own patience. */
    private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(5);

    private static final int KEY_CHECK_MILLIS = 250;
    private static final Duration FILE_CHECK = Duration.ofSeconds(1);

    /** A node whose key {@code wasRetired} already still tells the caller what is wrong with it. */
    private record Session(KeyWear wear, NodeKeys shown, boolean wasRetired) {}

    private final Map<Channel, Session> sessions = new ConcurrentHashMap<>();
    private final HandshakeBudget handshakes = new HandshakeBudget();
    private final Set<Channel> open = ConcurrentHashMap.newKeySet();
    private final NodeContext node;
    private final @Nullable OwnCertificate own;
    private final Channel listening;
    private @Nullable HttpApi api;
    private @Nullable NodeKeys keys;
    private @Nullable SslContext tls;

    public HttpServer(NodeContext node) throws IOException {
        this.node = node;
        HttpsSettings.Own files = node.config().https().own();
        own = files == null ? null : new OwnCertificate(files, node.alarms());
        listening = Sockets.listen(node.threads().network(), "HTTPS", node.config().listenHttp(),
                new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                });
        if (own != null) {
            followFiles(own);
        }
    }

    /** On a thread of its own, because the files may be on a network's file system that hangs. */
    private void followFiles(OwnCertificate certificate) {
        Thread follower = Thread.ofPlatform().name("hawser-certificate").daemon().start(() -> {
            try {
                while (true) {
                    certificate.review();
                    Thread.sleep(FILE_CHECK);
                }
            } catch (InterruptedException closed) {
                // The port has closed.
            }
        });
        listening.closeFuture().addListener(_ -> follower.interrupt());
    }

    @Override
    public void close() {
        listening.close().awaitUninterruptibly();
        open.stream().map(Channel::close).toList().forEach(ChannelFuture::awaitUninterruptibly);
    }

    private void accept(Channel channel) {
        open.add(channel);
        channel.closeFuture().addListener(_ -> open.remove(channel));
        if (channel.parent().isOpen()) {
            channel.pipeline()
                    .addLast(new UnauthenticatedConnection(channel,
                            ((InetSocketAddress) channel.remoteAddress()).getAddress(),
                            handshakes, () -> secure(channel), node.refusals()));
            api(channel.parent()).attach(channel);
        } else {
            var _ = channel.close();
        }
    }

    /** A caller can come before the constructor has returned, so this takes the listening socket from the caller's. */
    private synchronized HttpApi api(Channel port) {
        if (api == null) {
            api = assemble(node, own == null ? () -> null : own::expiry);
            Future<?> checks = port.eventLoop().scheduleWithFixedDelay(this::endOutdatedSessions,
                    KEY_CHECK_MILLIS, KEY_CHECK_MILLIS, TimeUnit.MILLISECONDS);
            port.closeFuture().addListener(_ -> checks.cancel(false));
        }
        return api;
    }

    private SslHandler secure(Channel channel) {
        Session session = new Session(new KeyWear(), node.keys(), node.isKeyRetired());
        session.wear.watch(channel);
        LossWatch.watch(channel);
        sessions.put(channel, session);
        channel.closeFuture().addListener(_ -> sessions.remove(channel));
        return (own != null ? own.tls() : tls(session.shown)).newHandler(channel.alloc());
    }

    /**
     * A caller checks the certificate only when it connects. A connection whose key was replaced ends with its next
     * reply, and one whose key was revoked at once.
     */
    private void endOutdatedSessions() {
        long rank = node.keys().rank();
        boolean retired = node.isKeyRetired();
        sessions.forEach((channel, session) -> {
            if (session.shown.rank() < rank) {
                session.wear.wearOut();
            } else if (retired && !session.wasRetired) {
                var _ = channel.close();
            }
        });
    }

    /** Follows key rotations. */
    private synchronized SslContext tls(NodeKeys current) {
        if (tls == null || !current.equals(keys)) {
            keys = current;
            tls = current.https().serving();
        }
        return tls;
    }

    /** {@code ownExpiry} gives the end of the operator's certificate, if the node shows one. */
    static HttpApi assemble(NodeContext node, Supplier<@Nullable Instant> ownExpiry) {
        HawserClient client = node.client().withTimeout(FORWARD_TIMEOUT);
        BiConsumer<Request, Consumer<Reply>> underLease = forwarding(node, client::send);
        Forwarder forwarder = new Forwarder(node::handle, underLease, forwarding(node, client::sendStrictly));
        Backend backend = new NodeBackend(client.cluster(), node.engine().directory(), forwarder,
                node.threads());
        HttpApi api = new HttpApi(backend, HttpLimits.DEFAULTS, node.buffers(), node.refusals(), node.slowRequests());
        node.engine().histories().dropWithCaches(api.ahead::clear);
        Monitoring monitoring = new Monitoring(node, api, forwarder::forwarded, ownExpiry);
        api.endpoints().add("GET", "/metrics", _ -> monitoring.metrics())
                .add("GET", "/readyz", monitoring::readiness)
                .add("GET", "/v1/nodes", new NodesEndpoint(node, backend, underLease))
                .add("GET", "/status", new StatusEndpoint(node, backend, client));
        new ProvisioningEndpoints(backend, client).addTo(api.endpoints());
        return api;
    }

    private static BiConsumer<Request, Consumer<Reply>> forwarding(NodeContext node,
            BiConsumer<Request, Consumer<Reply>> sender) {
        return (request, reply) -> {
            if (node.isKeyRetired()) {
                reply.accept(Reply.Failure.of(ErrorCode.UNAVAILABLE, "this node's key is retired; call another node"));
            } else {
                node.forward(request, sender, reply);
            }
        };
    }

    private record NodeBackend(String cluster, Directory directory, Forwarder forwarder,
            NodeThreads threads) implements Backend {
        @Override
        public boolean isUpgraded() {
            return directory.level() >= Build.FIFTH_LEVEL;
        }

        @Override
        public long dateOf(Request.Erase erase) {
            return directory.rules().releases.notBeforeRelease(erase.tenant(), erase.stream(),
                    System.currentTimeMillis());
        }

        @Override
        public Caller identify(String key) {
            Credential credential = Pass.isOne(key) ? null : directory.authenticate(key, System.currentTimeMillis());
            if (credential == null) {
                return Caller.STRANGER;
            }
            return switch (credential.access()) {
                case ADMIN -> Caller.ADMIN;
                case MONITOR -> Caller.MONITOR;
                default -> Caller.KNOWN;
            };
        }

        @Override
        public Payer payer(String key, @Nullable String tenant) {
            return Pass.isOne(key) ? Payer.STRANGERS : new PayerRules(directory).of(key, tenant);
        }

        @Override
        public Executor bulk(Payer payer) {
            return threads.bulk(payer);
        }

        @Override
        public CompletableFuture<Reply> send(Request request) {
            return forwarder.send(request);
        }

        @Override
        public CompletableFuture<Written> write(Request.Write write, boolean strict) {
            return forwarder.send(write, strict,
                    (reply, leader) -> new Written(reply, leader == 0 ? null : describeLeader(leader, write.tenant())));
        }

        private @Nullable String describeLeader(int leader, String tenantName) {
            Tenant tenant = directory.tenant(tenantName);
            String scope = tenant != null && tenant.shards().width() == 1 ? "tenant" : "stream";
            return directory.topology().hasNode(leader)
                    ? "https://" + directory.topology().node(leader).spec().http() + "; scope=" + scope
                    : null;
        }
    }
}
