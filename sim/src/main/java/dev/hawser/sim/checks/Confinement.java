package dev.hawser.sim.checks;

import dev.hawser.api.Pass;
import dev.hawser.api.Request;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import dev.hawser.transport.Identity;
import java.util.function.Supplier;

/** A client shows a tenant's request only to its shard's members, its name only to current keys, and its key to nobody. */
public final class Confinement extends Check {
    private final Expiries expiries;

    public Confinement(World world, Expiries expiries) {
        super(world, "client confinement");
        this.expiries = expiries;
    }

    @Override
    public void disclosed(Identity node, Request request) {
        if (request instanceof Request.Keyless) {
            return;
        }
        Supplier<String> sent = () -> Words.of(request) + " is sent to n" + node.node();
        require(request.key().startsWith(Pass.addressee(node.node(), node.rank())),
                () -> sent.get() + " with more than a pass for it");
        require(!expiries.isKeyExpired(node), () -> sent.get() + " under its retired key " + Words.rank(node.rank()));
        Integer shard = history.shardOf(request);
        require(shard == null || !expiries.isSeatExpired(node.node(), shard),
                () -> sent.get() + ", which has no seat in shard " + shard);
    }
}
