package dev.hawser.engine.loop;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.peer.message.EncodedMessage;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that a node needs from the world besides its store. The server and the simulator each supply one. */
public interface Platform {
    /** A clock that never goes back. It must count a suspension of the machine, or expiries would outlast it. */
    long nanos();

    /**
     * Like {@link #nanos}, but it stops once the whole process has been unable to run for 10 to 30 ms. It is for judging
     * others' silence. No lease or expiry may use it. From any thread.
     */
    long awakeNanos();

    /** A clock that never gains: it counts neither a suspension nor a setting of the time of day. Only it may show that something is old. */
    long steadyNanos();

    /** How often the whole process has been unable to run for seconds on end, if that can be known. From any thread. */
    default long longPauses() {
        return 0;
    }

    /** The CPU time that the calling thread has had, for pricing its work. */
    long cpuNanos();

    /** The time of day. It is recorded with events, and no rule for committing or electing uses it. */
    long wallMillis();

    /** The newest reading, which is renewed five times a second. It costs nothing to ask, from any thread. */
    MachineLoad machineLoad();

    /** Unpredictable in production. Called from any thread. */
    RandomGenerator random();

    /** Asks for {@code Engine.step()} to be called soon. Called from any thread, and often. */
    void wake();

    /** Runs a task that may wait for the disk, away from the event loop. {@code bulk} tasks must not delay others. */
    void offload(boolean bulk, Runnable task);

    /** Runs a write's short lookup, which must wait for the disk. A server runs many at once, and lets payers take turns. */
    default void offloadLookup(Payer payer, Runnable task) {
        offload(false, task);
    }

    /** Runs a bulk task that a client has asked for. A server lets payers take turns. */
    default void offload(Payer payer, Runnable task) {
        offload(true, task);
    }

    /** The store that the directory names now, or null if it names none. From any thread; only its calls wait, and they fail if they are late. */
    @Nullable
    ObjectStore archive();

    /** The one that it named before, if this process saw the move and can still use it. It is only ever read. */
    default @Nullable ObjectStore formerArchive() {
        return null;
    }

    /** Whether the data folder is known to be a copy from before an earlier start of this node. Not every copy is. */
    boolean wasPutBack();

    /** Every replica of a folder that {@link #wasPutBack} has caught up, so it no longer counts as a copy. */
    void caughtUp();

    /** Runs the node's own work on the archive, on threads that may wait for the store, one for each task. */
    void offloadArchive(Runnable task);

    /** The same for work that must keep pace with appends. Its threads give way to nothing. */
    default void offloadUrgentArchive(Runnable task) {
        offloadArchive(task);
    }

    /** Makes a task of {@link #offloadArchive(Runnable)} wait. */
    void sleep(long nanos);

    /** Returns what ends the calling thread's wait for the store. A platform whose tasks never wait needs none. */
    default Runnable interrupter() {
        return () -> {};
    }

    /** Forgets that the calling thread's {@link #interrupter} has run. */
    default void clearInterrupt() {}

    /** Runs a client's read of the archive, on other such threads. Returns false if the payer has too many waiting. */
    boolean offloadArchive(Payer payer, Runnable task);

    /**
     * Encodes a frame with {@link EncodedMessage#writeFrame}, off the event loop, and sends it; drops it if there is no
     * link.
     */
    void send(int node, List<EncodedMessage> frame);

    /** Whether the link to a node is up and has room for more entries. */
    boolean hasRoom(int node);

    /** Names the peers to keep links to, with their addresses. Links that others open are accepted as well. */
    void connect(Map<Integer, String> peers);

    /** The directory copy has advanced: keys may have been issued or retired, and nodes removed. */
    void directoryChanged();

    /** Replaces the directory's base in the bundle, durably. It waits for the disk, and is never called on the loop. */
    void keepDirectoryBase(byte[] base) throws IOException;

    /**
     * Gives up the directory's copy after an index, takes another pin, and starts the node again. It waits for the disk, and is never
     * called on the loop.
     */
    void giveUpDirectory(LogPosition pin, long kept) throws IOException;

    /**
     * Keeps the events of some entries, durably, where an operator can read them. It waits for the disk, and is never called on the
     * loop.
     *
     * @param removals the events that these cover are left out
     * @return where they are, or null if the entries hold no event, erasure or deletion
     */
    @Nullable
    String setAside(String name, Stream<Entry> entries, Coverage removals) throws IOException;

    /** What {@link #noteSearched} last stored in this data folder, or nothing. Both wait for the disk. */
    String searched() throws IOException;

    /** Stores, durably, the history of the directory whose lost tenants' events have been set aside. */
    void noteSearched(String history) throws IOException;

    /** Whether clients' connections are still being moved to this node's new key, which takes a few seconds at most. */
    default boolean isMovingCallers() {
        return false;
    }

    /** Writes a line to the node's log. */
    void log(String message);

    /** Tells the operator of something that needs attention. It may be repeated at any rate. */
    void alarm(String message);

    /** Withdraws an alarm whose cause is over. */
    default void mended(String alarm) {}

    /** Tells the operator of an error that failed one request, and that no input should cause. From any thread. */
    void requestFailed(Throwable cause);
}
