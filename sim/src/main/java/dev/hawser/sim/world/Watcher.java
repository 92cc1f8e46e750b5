package dev.hawser.sim.world;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.StoredBase;
import dev.hawser.transport.Identity;

/** Sees what happens in a simulation, as it happens. */
public interface Watcher {
    /** The store has been recovered, and the engine is about to start. */
    default void opened(Boot boot, WatchedStore store) {}

    /** The engine has finished a turn. */
    default void stepped(Boot boot) {}

    /** A block or its ack is followed by each append or ack that it stands for. */
    default void sent(Boot from, int to, Message message) {}

    /** A message has come to the end of its link, and is about to meet the gate. */
    default void arriving(Boot boot, Message message) {}

    /** A frame from the peer has just been through the gate, which counted {@code refusedAsRetired} refusals. */
    default void received(Boot boot, Peer from, long refusedAsRetired) {}

    /** An entry exists for the first time. */
    default void made(History.Fact fact) {}

    /** A replica is about to store a run. */
    default void storing(Boot boot, SealedBatch batch) {}

    /** The run that a replica has just stored is an entry of this block, which it took without expanding it. */
    default void took(Boot boot, Block block, int entry) {}

    /** A replica has replaced a damaged run with a peer's copy. */
    default void repaired(Boot boot, SealedBatch batch) {}

    /** A replica holds the entry to be committed. The history does not include it yet if this is the first. */
    default void committing(Boot boot, History.Fact fact) {}

    /** The entry has joined the history's committed log; {@code boot} was the first to commit it or a later one. */
    default void committed(Boot boot, History.Fact fact) {}

    default void asked(Call call) {}

    default void answered(Call call, Reply reply) {}

    /** A program has given a request to a real client. */
    default void invoked(Invocation call) {}

    /** A real client has told its caller the outcome. */
    default void returned(Invocation call, Reply reply) {}

    /** A real client has sent a request, as it is on the wire, to the holder of a certificate. */
    default void disclosed(Identity node, Request request) {}

    /** A node hands a task to another thread, which in production may run it at once. */
    default void offloading(Boot boot) {}

    default void reached(Landmark landmark, Boot boot) {}

    /** Every machine is lost, and the history has been cut back to what the archive had. */
    default void restored() {}

    /** Faults have ended and the cluster has converged. */
    default void finished() {}

    /** A replica is about to trim its log, or to start it from a base. */
    default void rebasing(Boot boot, StoredBase base) {}

    /** A node is about to delete its copy of a shard. */
    default void dropping(Boot boot, int shard) {}
}
