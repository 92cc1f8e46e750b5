package dev.hawser.engine.loop;

import dev.hawser.consensus.Blocks;
import dev.hawser.consensus.Replica;
import dev.hawser.peer.message.EncodedMessage;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Block;
import dev.hawser.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Shares the expensive acts across shards: each flush makes one signature, one disk sync and one frame a peer. */
public final class Flusher {
    private static final int FRAME_BYTES = 1 << 20;
    private static final int STATEMENTS_PER_SEAL = (1 << Seal.MAX_DEPTH) / Block.MAX_ENTRIES;

    private record Sync(long ticket, long startedAt, List<Runnable> tasks) {}

    private static final class Outgoing {
        final int node;
        List<EncodedMessage> messages = new ArrayList<>();
        int bytes;
        boolean hadRoom;
        /** Whether it has been sent a block's ack since {@link #takePartners}. */
        boolean isPartner;

        Outgoing(int node) {
            this.node = node;
        }
    }

    private final Loop loop;
    private final List<Outgoing> outgoing = new ArrayList<>();
    private final ArrayDeque<Sync> syncs = new ArrayDeque<>();
    private List<Replica> flushing = new ArrayList<>();
    private final List<Hash> statements = new ArrayList<>();
    private final List<Consumer<Seal>> sealed = new ArrayList<>();
    private List<Runnable> afterSync = new ArrayList<>();
    private final WireWriter scratch = new WireWriter();
    private @Nullable EncodedMessage lastSent;
    private @Nullable Blocks blocks;
    private IntFunction<Id128> histories = _ -> Id128.ZERO;
    private boolean unsent;
    private long syncedAt;
    private long statementsSealed;
    private volatile Signer signer;

    public Flusher(Loop loop, Signer signer) {
        this.loop = loop;
        this.signer = signer;
        syncedAt = loop.now();
    }

    public Signer signer() {
        return signer;
    }

    public void use(Signer newer) {
        signer = newer;
    }

    public void flushWith(Blocks nodesBlocks, IntFunction<Id128> historyOfShard) {
        histories = historyOfShard;
        blocks = nodesBlocks;
    }

    public void atFlush(Replica replica) {
        flushing.add(replica);
    }

    public void seal(Hash statement, Consumer<Seal> then) {
        statements.add(statement);
        sealed.add(then);
    }

    public void afterSync(Runnable task) {
        afterSync.add(task);
    }

    /** Asks the link once a frame, since its counters belong to another core. */
    public boolean hasRoom(int node) {
        Outgoing to = outgoing(node);
        to.hadRoom = to.hadRoom || loop.platform.hasRoom(node);
        return to.hadRoom;
    }

    public void send(int node, Message message) {
        Outgoing to = outgoing(node);
        int bytes = weight(message);
        if (to.bytes + bytes > FRAME_BYTES || to.messages.size() == Frame.MAX_MESSAGES) {
            transmit(to);
        }
        // A replica says the same to each of its peers in turn.
        if (lastSent == null || !lastSent.holds(message)) {
            lastSent = EncodedMessage.of(inItsHistory(message), scratch);
        }
        to.messages.add(lastSent);
        to.bytes += bytes;
        to.isPartner |= message instanceof Message.BlockAck;
        unsent = true;
    }

    private Message inItsHistory(Message message) {
        if (!(message instanceof Message.ForShard bound) || message instanceof Message.AcrossHistories) {
            return message;
        }
        Id128 history = histories.apply(bound.shard());
        return history.equals(Id128.ZERO) ? message : new Message.InHistory(history, bound);
    }

    /** The peers that have shared blocks with this node since the last call, and so have paid for its flushes. */
    public IntStream takePartners() {
        IntStream.Builder partners = IntStream.builder();
        for (Outgoing to : outgoing) {
            if (to.isPartner) {
                to.isPartner = false;
                partners.add(to.node);
            }
        }
        return partners.build();
    }

    private static int weight(Message message) {
        return switch (message) {
            case Message.Ack _,Message.Probe _,Message.BlockAck _,Message.SliceEnd _,Message.Credit _ -> 80;
            case Message.Entries entries -> entries.entryWeight();
            case Message.Append append -> append.entryWeight();
            case Message.Copy copy -> copy.entryWeight();
            case Message.RepairResponse _,Message.Deltas _ -> FRAME_BYTES;
            case Message.BasePart part -> part.bytes().length;
            case Message.RollAnswer answer -> answer.weight();
            default -> 2048;
        };
    }

    private Outgoing outgoing(int node) {
        for (Outgoing to : outgoing) {
            if (to.node == node) {
                return to;
            }
        }
        outgoing.add(new Outgoing(node));
        return outgoing.getLast();
    }

    /** Does not wait for the flush, and takes along what is waiting for that node. */
    public void sendNow(int node, Message message) {
        send(node, message);
        transmit(outgoing(node));
    }

    private void transmit(Outgoing to) {
        to.hadRoom = false;
        if (!to.messages.isEmpty()) {
            loop.counters.add(Counters.Kind.FRAMES_SENT, 1);
            loop.platform.send(to.node, to.messages);
            to.messages = new ArrayList<>(to.messages.size());
            to.bytes = 0;
        }
    }

    public boolean hasWork() {
        return unsent || Objects.requireNonNull(blocks).hasWork() || !flushing.isEmpty() || !statements.isEmpty()
                || !afterSync.isEmpty()
                || (!syncs.isEmpty() && syncs.getFirst().ticket <= loop.store.synced());
    }

    /** Nothing else runs between a replica's flush and its seals, so its log cannot change in between. */
    public void sealAndSend() {
        Blocks steady = Objects.requireNonNull(blocks);
        steady.sendAcks();
        while (!flushing.isEmpty()) {
            List<Replica> due = flushing;
            flushing = new ArrayList<>();
            due.forEach(Replica::flush);
        }
        steady.closeAll();
        sealAll();
        transmitAll();
    }

    public boolean owesAcks() {
        return Objects.requireNonNull(blocks).owesAcks();
    }

    /** Between flushes. It costs a frame for each peer, and no signature. */
    public void sendAcks() {
        Objects.requireNonNull(blocks).sendAcks();
        transmitAll();
    }

    private void transmitAll() {
        if (unsent) {
            unsent = false;
            lastSent = null;
            outgoing.forEach(this::transmit);
        }
    }

    public void startSync() {
        long ticket = loop.store.flush();
        if (!afterSync.isEmpty()) {
            loop.counters.add(Counters.Kind.FLUSHES, 1);
            syncs.add(new Sync(ticket, loop.now(), afterSync));
            afterSync = new ArrayList<>(afterSync.size());
        }
    }

    public boolean syncing() {
        return !syncs.isEmpty();
    }

    private void sealAll() {
        int count = statements.size();
        statementsSealed += count;
        for (int from = 0; from < count; from += STATEMENTS_PER_SEAL) {
            loop.counters.add(Counters.Kind.SEALS, 1);
            List<Seal> seals = signer.seal(statements.subList(from, Math.min(count, from + STATEMENTS_PER_SEAL)));
            for (int i = 0; i < seals.size(); i++) {
                sealed.get(from + i).accept(seals.get(i));
            }
        }
        // What those callbacks asked to have sealed waits for the next flush.
        statements.subList(0, count).clear();
        sealed.subList(0, count).clear();
    }

    public long statementsSealed() {
        return statementsSealed;
    }

    public void completeSyncs() {
        long synced = loop.store.synced();
        while (!syncs.isEmpty() && syncs.getFirst().ticket <= synced) {
            syncedAt = loop.now();
            syncs.removeFirst().tasks.forEach(Runnable::run);
        }
        Objects.requireNonNull(blocks).count();
    }

    /** How long the disk has had work and finished none. A disk that is only overloaded keeps this low. */
    public long diskStillNanos() {
        return Math.min(syncWaitNanos(), loop.now() - syncedAt);
    }

    /** How long the oldest unfinished sync has taken so far. */
    public long syncWaitNanos() {
        return syncs.isEmpty() ? 0 : loop.now() - syncs.getFirst().startedAt;
    }
}
