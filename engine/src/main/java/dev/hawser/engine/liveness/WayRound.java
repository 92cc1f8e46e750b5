package dev.hawser.engine.liveness;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.topology.Topology;
import java.nio.charset.StandardCharsets;

/** Decides where a {@link Request.OpenTunnel} may lead: only to the client port of a peer that this node hears now. */
public final class WayRound {
    private WayRound() {}

    /** The peer's client address, or a refusal. From any thread. */
    public static Reply to(int node, FailureDetector detector, Topology topology) {
        if (!detector.isHeardNow(node) || node > topology.nodes().size() || topology.node(node).removed()
                || detector.clientAccess().foundAt(node) == ProbeResult.SILENT) {
            return Reply.Failure.of(ErrorCode.UNAVAILABLE, "it does not hear node " + node + " either");
        }
        return new Reply.Result(topology.node(node).spec().client().getBytes(StandardCharsets.UTF_8));
    }
}
