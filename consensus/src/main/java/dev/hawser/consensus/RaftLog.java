package dev.hawser.consensus;

import dev.hawser.api.KeyRank;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.ReadAhead;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of its log: the positions after the commit, and the configurations in force. Payloads stay in the
 * store, so a long uncommitted tail costs little memory.
 */
public final class RaftLog {
    /** An idle shard may keep this many hashes of its last entry's block. Of more it keeps only that entry's path. */
    private static final int MAX_IDLE_LEAVES = 128;

    /**
     * The configuration in force from {@code index} on, and the entry that set it, or null for the founding
     * configuration.
     */
    record ActiveConfiguration(long index, Configuration configuration, @Nullable ControlEntry control, int leader,
            long leaderKeyFloor) {
        static ActiveConfiguration founding(List<Integer> voters) {
            return new ActiveConfiguration(0, Configuration.founding(voters), null, 0, KeyRank.NONE_VALID);
        }

        @Nullable
        ArchiveCertificate archived() {
            return control == null ? null : control.archived();
        }

        RecoveryRecord history() {
            return control == null ? RecoveryRecord.NONE : control.history();
        }

        static ActiveConfiguration of(Entry entry, ControlEntry controlEntry) {
            int leader = controlEntry.proof().ballot().candidate();
            Configuration.Member seat = controlEntry.configuration().member(leader);
            return new ActiveConfiguration(entry.index(), controlEntry.configuration(), controlEntry, leader,
                    seat == null ? KeyRank.NONE_VALID : seat.keyFloor());
        }
    }

    private final int shard;
    private final Host host;
    /** The committed reign, then those of the tail. */
    private final List<ActiveConfiguration> activeConfigurations = new ArrayList<>(2);
    private RecentPositions recent;
    /** Numbers and not positions, since the collector charges for each new object that an old one points to. */
    private long committedIndex;
    private long syncedIndex;
    private long lastIndex;
    private long lastTerm;
    /** That of {@link #activeConfiguration}, which would be one more cache miss for each ack. */
    private long configurationIndex;
    private ActiveConfiguration activeConfiguration;
    private ActiveConfiguration committedActive;
    private @Nullable SignedHead tip;
    /** If the last entry came in a block, its tip is made from these three when an election needs it. */
    private @Nullable BlockSeal tipBlock;
    private int tipEntry;
    private final long[] tipDigests = new long[3 * MerkleTree.WORDS];
    private long idleIndex;
    private long idleSince;
    private int cuts;

    RaftLog(int shard, Host host, SavedReplica saved) {
        this.shard = shard;
        this.host = host;
        LogPosition last = saved.committed();
        committedIndex = last.index();
        recent = new RecentPositions(last);
        for (List<LogPosition> run : saved.tail()) {
            for (LogPosition position : run) {
                if (position.index() == last.index() + 1) {
                    recent.add(position, position.equals(run.getLast()), committedIndex);
                } else {
                    recent.skipTo(position, committedIndex);
                }
                last = position;
            }
        }
        activeConfigurations
                .add(ActiveConfiguration.founding(Objects.requireNonNull(host.membership().voters(shard, 0))));
        saved.controls()
                .forEach(entry -> activeConfigurations.add(ActiveConfiguration.of(entry, (ControlEntry) entry.body())));
        lastIndex = last.index();
        lastTerm = last.term();
        useNewestConfiguration();
        committedActive = activeConfigurations.getFirst();
        retireActiveConfigurations();
        syncedIndex = lastIndex;
        tip = saved.tip();
    }

    public LogPosition committed() {
        return recent.get(committedIndex);
    }

    public LogPosition last() {
        return recent.get(lastIndex);
    }

    long committedIndex() {
        return committedIndex;
    }

    long lastIndex() {
        return lastIndex;
    }

    long lastTerm() {
        return lastTerm;
    }

    long syncedTerm() {
        return syncedIndex == lastIndex ? lastTerm : recent.term(syncedIndex);
    }

    long syncedIndex() {
        return syncedIndex;
    }

    LogPosition synced() {
        return recent.get(syncedIndex);
    }

    @Nullable
    SignedHead tip() {
        if (tipBlock == null) {
            return tip;
        }
        return new SignedHead(new Header(shard, lastTerm, lastIndex, Hash.at(tipDigests, 0),
                Hash.at(tipDigests, MerkleTree.WORDS), Hash.at(tipDigests, 2 * MerkleTree.WORDS)),
                tipBlock.on(tipEntry));
    }

    private void setTip(@Nullable SignedHead newHead) {
        tip = newHead;
        tipBlock = null;
    }

    /** The newest configuration, committed or not: the one that quorums are counted in. */
    public Configuration configuration() {
        return activeConfiguration.configuration;
    }

    public Configuration committedConfiguration() {
        return committedActive().configuration;
    }

    /** The history that the last entry was made in. */
    public RecoveryRecord history() {
        return activeConfiguration.history();
    }

    /** The newest committed certificate, or null if nothing is archived. */
    public @Nullable ArchiveCertificate archived() {
        return committedActive.archived();
    }

    /** The ballot that elected the leader of the last committed entry, or null if none is committed. */
    public @Nullable Ballot committedBallot() {
        return committedActive.control == null ? null : committedActive.control.proof().ballot();
    }

    /** The history that the last committed entry was made in. */
    public RecoveryRecord committedHistory() {
        return committedActive.control == null ? RecoveryRecord.NONE : committedActive.control.history();
    }

    /** Where the newest committed control entry is. */
    public long committedControlIndex() {
        return committedActive.index;
    }

    ActiveConfiguration activeConfiguration() {
        return activeConfiguration;
    }

    /** Where the newest configuration comes into force. */
    long configurationIndex() {
        return configurationIndex;
    }

    private void useNewestConfiguration() {
        activeConfiguration = activeConfigurations.getLast();
        configurationIndex = activeConfiguration.index;
    }

    ActiveConfiguration committedActive() {
        return committedActive;
    }

    boolean configurationIsCommitted() {
        return configurationIndex <= committedIndex;
    }

    /** The reign in force after the entry at {@code index}, which is not below the commit. */
    ActiveConfiguration activeConfigurationAt(long index) {
        if (activeConfiguration.index <= index) {
            return activeConfiguration;
        }
        int at = activeConfigurations.size() - 1;
        while (activeConfigurations.get(at).index > index) {
            at--;
        }
        return activeConfigurations.get(at);
    }

    public @Nullable LogPosition position(long index) {
        if (recent.covers(index) || recent.isOlderEnd(index)) {
            return recent.get(index);
        }
        if (index > lastIndex) {
            return null;
        }
        return index == 0 ? LogPosition.origin(host.membership().cluster(), shard) : host.storedPosition(shard, index);
    }

    public boolean holds(LogPosition position) {
        return recent.covers(position.index()) ? recent.holds(position) : position.equals(position(position.index()));
    }

    /** Whether the log may be cut after this index, which is at most the last. */
    boolean canCutAfter(long index) {
        return index == committedIndex || (index > committedIndex && recent.endsRun(index));
    }

    /** Adds a sealed batch in place of any entries from its first index on. */
    void append(SealedBatch batch) {
        long before = batch.first().index() - 1;
        Invariant.check(before <= lastIndex && canCutAfter(before), "a run starts where another ends");
        if (before < lastIndex) {
            cutAfter(before);
        }
        Entry end = batch.last();
        for (Entry entry : batch.entries()) {
            recent.add(entry.position(), entry.index() == end.index(), oldestNeeded());
        }
        if (end.body() instanceof ControlEntry controlEntry) {
            activeConfigurations.add(ActiveConfiguration.of(end, controlEntry));
            useNewestConfiguration();
        }
        lastIndex = end.index();
        lastTerm = end.term();
        setTip(batch.signedHead());
    }

    /** Whether an entry of a block comes next, in the term of the last. */
    boolean isExtendedBy(Block block, int entry) {
        return block.index(entry) == lastIndex + 1 && block.term(entry) == lastTerm
                && recent.holds(lastIndex, block.previous(entry));
    }

    void append(Block block, int entry, BlockSeal seal) {
        Invariant.check(isExtendedBy(block, entry), "an entry of a block extends the log");
        recent.add(block, entry, oldestNeeded());
        lastIndex++;
        tipBlock = seal;
        tipEntry = entry;
        block.copyDigests(entry, tipDigests);
    }

    void append(Run run) {
        Invariant.check(isExtendedBy(run.entries(), 0), "a run extends the log");
        recent.skipTo(run.end(), oldestNeeded());
        lastIndex = run.end().index();
        setTip(run.signedHead());
    }

    /** Whether the tail has runs of which only the ends are here, and which the store may have spilled. */
    boolean hasRuns() {
        return !recent.covers(committedIndex);
    }

    /** A majority of others can commit what this replica has yet to sync. */
    private long oldestNeeded() {
        return Math.min(committedIndex, syncedIndex);
    }

    /** How often the log has been cut. */
    int cuts() {
        return cuts;
    }

    /**
     * Notes a sync that began after {@code cutsThen} cuts, and returns whether it counts. After a later cut, the disk
     * may hold the cut and not yet what followed it, even if that is the same batch again.
     */
    boolean markSynced(long index, int cutsThen) {
        if (cuts == cutsThen) {
            syncedIndex = Math.max(syncedIndex, index);
        }
        return cuts == cutsThen;
    }

    /** The index before the sealed batch that holds an uncommitted entry. */
    public long beforeRunOf(long index) {
        long before = index - 1;
        while (!canCutAfter(before)) {
            before--;
        }
        return before;
    }

    /** The store keeps the lost entries until a sealed batch takes their place. */
    void loseAfter(long index, @Nullable SignedHead newHead) {
        cutAfter(index);
        setTip(newHead);
    }

    /** Gives up every entry for a base. What it covers is safe elsewhere, so it need not wait for a sync here. */
    void startFrom(Base base) {
        cuts++;
        recent = new RecentPositions(base.end());
        committedActive = ActiveConfiguration.of(base.control(), (ControlEntry) base.control().body());
        activeConfigurations.clear();
        activeConfigurations.add(committedActive);
        useNewestConfiguration();
        lastIndex = base.end().index();
        lastTerm = base.end().term();
        committedIndex = lastIndex;
        syncedIndex = lastIndex;
        setTip(base.tip());
    }

    private void cutAfter(long index) {
        cuts++;
        recent.cutAfter(index);
        activeConfigurations.removeIf(dropped -> dropped.index > index);
        useNewestConfiguration();
        lastIndex = index;
        lastTerm = last().term();
        syncedIndex = Math.min(syncedIndex, index);
    }

    /** Commits every whole sealed batch through {@code index}, and returns whether that is news. */
    boolean commit(long index) {
        long end = index;
        while (end > committedIndex && end != lastIndex && !recent.endsRun(end)) {
            end--;
        }
        if (end <= committedIndex) {
            return false;
        }
        boolean changing = !configurationIsCommitted();
        committedIndex = end;
        if (changing) {
            retireActiveConfigurations();
        }
        return true;
    }

    private void retireActiveConfigurations() {
        while (committedActive.index < activeConfiguration.index
                && activeConfigurations.get(1).index <= committedIndex) {
            activeConfigurations.removeFirst();
            committedActive = activeConfigurations.getFirst();
        }
    }

    void tick() {
        recent.shrink(oldestNeeded());
        if (tipBlock != null && tipBlock.leaves().length > MAX_IDLE_LEAVES * MerkleTree.WORDS) {
            if (idleIndex != lastIndex) {
                idleIndex = lastIndex;
                idleSince = host.now();
            } else if (host.now() - idleSince > host.timing().patience()) {
                setTip(tip());
            }
        }
    }

    long peekToAppend(int depth) {
        return switch (depth) {
            case 0 -> peekToCommit(0);
            case 1 -> recent.peek(0) + activeConfiguration.leaderKeyFloor + tipDigests[tipDigests.length - 1];
            default -> recent.peek(1);
        };
    }

    long peekToCommit(int depth) {
        return depth == 0 ? committedIndex + ReadAhead.field(tipDigests) : recent.peek(0);
    }
}
