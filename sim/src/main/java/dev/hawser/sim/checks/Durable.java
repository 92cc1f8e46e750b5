package dev.hawser.sim.checks;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.WatchedStore;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.List;

/** P1: nothing is acknowledged, to a peer or a client, before it is synced, and nothing synced is lost. */
final class Durable extends Check {
    Durable(World world) {
        super(world, "P1 durable");
    }

    @Override
    public void sent(Boot from, int to, Message message) {
        if (message instanceof Message.Ack ack && ack.synced().index() > 0) {
            History.Fact fact = history.fact(ack.synced().hash());
            require(fact != null && fact.wasSyncedBy(from.node()),
                    () -> from + " acks what it has not synced: " + Words.of(ack));
        } else if (message instanceof Message.BlockAck ack) {
            world.network.blocks.expand(from.node(), ack).values()
                    .forEach(implied -> requireTrueNow(from, (Message.Ack) implied));
        } else if (message instanceof Message.StandAside promise) {
            require(from.store().shadow(promise.shard()).syncedHardState.fence() >= promise.term(),
                    () -> from + " stands aside without having synced its fence: " + Words.of(promise));
        }
    }

    /** A block's ack may stand only for acks that the replicas themselves could send at that moment. */
    private void requireTrueNow(Boot from, Message.Ack ack) {
        Replica replica = from.engine().replica(ack.shard());
        WatchedStore.Shadow shadow = from.store().shadows().get(ack.shard());
        int index = (int) ack.synced().index();
        require(replica != null && shadow != null && replica.incarnation().equals(ack.incarnation())
        // Its own pre-vote, sealed in the flush that sends the ack, can be what starts its next term.
                && (replica.term() == ack.term() || replica.hardState().votedFor() == from.node())
                && shadow.synced >= index && shadow.log.get(index - 1).entry.position().equals(ack.synced()),
                () -> from + " acks a block, which stands for " + Words.of(ack) + ", with "
                        + (replica == null ? "no replica" : Words.of(replica)));
    }

    /**
     * A configuration is in force from when it is appended, so the majority may be that of a later one in the same log.
     */
    @Override
    public void committed(Boot boot, History.Fact fact) {
        List<History.Fact> log = boot.store().shadow(fact.entry.shard()).log;
        require(log.subList((int) fact.entry.index() - 1, log.size()).stream()
                .anyMatch(later -> isMajority(later.configuration, fact::wasSyncedBy)),
                () -> boot + " commits " + fact + ", which no majority has synced");
    }

    @Override
    public void answered(Call call, Reply reply) {
        if (reply instanceof Reply.Appended appended && call.request instanceof Request.Append append) {
            require(entryOf(appended.token(), append.tenant()) != null, () -> call + " is acknowledged uncommitted");
        }
    }

    @Override
    public void opened(Boot boot, WatchedStore store) {
        WatchedStore before = boot.machine.lastStore();
        if (before == null) {
            return;
        }
        before.shadows().forEach((shard, was) -> {
            WatchedStore.Shadow now = store.shadows().getOrDefault(shard, new WatchedStore.Shadow());
            require(now.log.size() >= was.synced
                    && now.log.subList(0, was.synced).equals(was.log.subList(0, was.synced)),
                    () -> boot + " had synced " + was.log.get(was.synced - 1) + ", and has lost it");
            require(now.syncedHardState.term() >= was.syncedHardState.term(),
                    () -> boot + " has forgotten term " + was.syncedHardState.term() + " of shard " + shard);
            require(was.syncedHardState.lostData() || was.lossesUnsynced > 0 || !now.syncedHardState.lostData(),
                    () -> boot + " takes its undamaged copy of shard " + shard + " for lost");
            if (now.log.size() < was.log.size()) {
                world.reach(Landmark.UNSYNCED_ENTRY_LOST, boot);
            }
        });
    }
}
