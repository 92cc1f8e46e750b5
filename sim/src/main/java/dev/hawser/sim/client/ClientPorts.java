package dev.hawser.sim.client;

import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Pass;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Io;
import dev.hawser.engine.liveness.WayRound;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Keys;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.World;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.PeerRefusedException;
import dev.hawser.transport.Refusal;
import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** What answers at the nodes' client addresses: a node's own process, or a liar with one of its keys. */
final class ClientPorts {
    private static final long REDIAL = 200 * MILLI;

    final Liars liars;
    private final World world;

    ClientPorts(World world, Liars liars) {
        this.world = world;
        this.liars = liars;
    }

    /** Completes {@code opening} as a handshake would. While nothing answers, it is for the client to give up. */
    void dial(SimulatedIo io, @Nullable Boot carrier, String address, int wanted, IntToLongFunction keyFloor,
            NodeConnection.Listener listener,
            CompletableFuture<Io.Connection> opening) {
        List<Machine> there = world.machines().stream().filter(each -> Keys.clientAddress(each.node).equals(address))
                .toList();
        if (there.isEmpty()) {
            io.execute(() -> opening.completeExceptionally(new ConnectException("no such host")));
            return;
        }
        Machine machine = world.dice.pick(there);
        Signer impostor = liars.impostorAt(machine.node);
        Boot boot = impostor == null ? machine.boot() : null;
        if (!io.carries(carrier, machine, true) || !io.carries(carrier, machine, false)
                || (boot != null && boot.isPaused())) {
            io.later(REDIAL, () -> {
                if (!opening.isDone()) {
                    dial(io, carrier, address, wanted, keyFloor, listener, opening);
                }
            });
            return;
        }
        Identity shown = new Identity(world.cluster().toString(), Identity.Role.NODE, machine.node,
                (impostor == null ? machine.signer() : impostor).keyCertificate().rank());
        io.later(2 * (io.delay(machine) + io.delay(machine)), () -> {
            if (impostor == null && boot == null) {
                opening.completeExceptionally(new ConnectException("Connection refused"));
            } else if (wanted != 0 && wanted != shown.node()) {
                opening.completeExceptionally(new PeerRefusedException(Refusal.WRONG_NODE, "another node answers"));
            } else if (shown.rank() < keyFloor.applyAsLong(shown.node())) {
                opening.completeExceptionally(new PeerRefusedException(Refusal.RETIRED_KEY, "it shows a retired key"));
            } else {
                opening.complete(new SimulatedConnection(io, this, carrier, machine, boot, shown, listener));
            }
        });
    }

    void serve(SimulatedConnection connection, Request request, Consumer<Reply> reply) {
        Identity shown = connection.node();
        Consumer<Consumer<Reply>> honestly = then -> handle(connection, request, truth -> {
            liars.overhear(truth);
            then.accept(truth);
        });
        if (liars.hold(shown)) {
            liars.answer(shown, request, honestly, reply);
        } else {
            honestly.accept(reply);
        }
    }

    /** As the node's door, it takes only a pass for the certificate that it showed. The engine checks the signature. */
    private void handle(SimulatedConnection connection, Request request, Consumer<Reply> reply) {
        Boot boot = connection.boot != null && connection.boot.isAlive() ? connection.boot : connection.machine.boot();
        Identity shown = connection.node();
        if (boot == null) {
            reply.accept(Reply.Failure.of(ErrorCode.UNAVAILABLE, "this node is down"));
        } else if (request instanceof Request.AskTunnel tunnel) {
            boot.later(0, () -> reply.accept(
                    WayRound.to(tunnel.node(), boot.engine().failureDetector(), boot.engine().directory().topology())));
        } else if (request instanceof Request.Keyless) {
            boot.later(0, () -> boot.engine().handle(request, Pools.forMemory(0).open(Payer.STRANGERS), reply));
        } else if (Pass.isOne(request.key()) && !request.key().startsWith(Pass.addressee(shown.node(), shown.rank()))) {
            reply.accept(Reply.Failure.of(ErrorCode.UNAUTHENTICATED, "that pass is for another certificate"));
        } else {
            world.call(boot, request, 0, reply);
        }
    }
}
