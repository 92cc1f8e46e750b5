package dev.hawser.consensus;

import dev.hawser.api.KeyRank;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.ColdStart;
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

        List<ColdStart> coldStarts() {
            return control == null ? List.of() : control.coldStarts();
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
    private final LogEnd row;
    private ActiveConfiguration activeConfiguration;
    private ActiveConfiguration committedActive;
    private long idleIndex;
    private long idleSince;

    /** The row starts at the saved commit. */
    RaftLog(LogEnd row, Host host, SavedReplica saved) {
        this.row = row;
        shard = row.shard;
        this.host = host;
        LogPosition last = saved.committed();
        for (List<LogPosition> run : saved.tail()) {
            for (LogPosition position : run) {
                if (position.index() == last.index() + 1) {
                    row.add(position, position.equals(run.getLast()), row.committedIndex);
                } else {
                    row.skipTo(position, row.committedIndex);
                }
                last = position;
            }
        }
        activeConfigurations
                .add(ActiveConfiguration.founding(Objects.requireNonNull(host.membership().voters(shard, 0))));
        saved.controls()
                .forEach(entry -> activeConfigurations.add(ActiveConfiguration.of(entry, (ControlEntry) entry.body())));
        row.lastTerm = last.term();
        useNewestConfiguration();
        committedActive = activeConfigurations.getFirst();
        retireActiveConfigurations();
        row.syncedIndex = row.lastIndex();
        row.setTip(saved.tip());
    }

    /** The row starts as a copy of the other log's. */
    RaftLog(LogEnd row, RaftLog other) {
        this.row = row;
        shard = other.shard;
        host = other.host;
        activeConfigurations.addAll(other.activeConfigurations);
        committedActive = other.committedActive;
        useNewestConfiguration();
    }

    public LogPosition committed() {
        return row.get(row.committedIndex);
    }

    public LogPosition last() {
        return row.get(row.lastIndex());
    }

    long committedIndex() {
        return row.committedIndex;
    }

    long lastIndex() {
        return row.lastIndex();
    }

    long lastTerm() {
        return row.lastTerm;
    }

    long syncedTerm() {
        return row.syncedIndex == row.lastIndex() ? row.lastTerm : row.termAt(row.syncedIndex);
    }

    long syncedIndex() {
        return row.syncedIndex;
    }

    LogPosition synced() {
        return row.get(row.syncedIndex);
    }

    @Nullable
    SignedHead tip() {
        return row.tip();
    }

    @Nullable
    Seal tipSealer() {
        return row.tipSealer();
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

    public List<ColdStart> committedColdStarts() {
        return committedActive.coldStarts();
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
        return row.configurationIndex;
    }

    private void useNewestConfiguration() {
        activeConfiguration = activeConfigurations.getLast();
        row.configurationIndex = activeConfiguration.index;
        row.sealer = activeConfiguration.leader;
        row.sealerKeyFloor = activeConfiguration.leaderKeyFloor;
    }

    ActiveConfiguration committedActive() {
        return committedActive;
    }

    boolean configurationIsCommitted() {
        return row.configurationIndex <= row.committedIndex;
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
        if (row.covers(index) || row.isOlderEnd(index)) {
            return row.get(index);
        }
        if (index > row.lastIndex()) {
            return null;
        }
        return index == 0 ? LogPosition.origin(host.membership().cluster(), shard) : host.storedPosition(shard, index);
    }

    public boolean holds(LogPosition position) {
        return row.covers(position.index()) ? row.holds(position) : position.equals(position(position.index()));
    }

    /** Whether the log may be cut after this index, which is at most the last. */
    boolean canCutAfter(long index) {
        return index == row.committedIndex || (index > row.committedIndex && row.endsRun(index));
    }

    /** Adds a sealed batch in place of any entries from its first index on. */
    void append(SealedBatch batch) {
        long before = batch.first().index() - 1;
        Invariant.check(before <= row.lastIndex() && canCutAfter(before), "a run starts where another ends");
        if (before < row.lastIndex()) {
            cutAfter(before);
        }
        Entry end = batch.last();
        for (Entry entry : batch.entries()) {
            row.add(entry.position(), entry.index() == end.index(), row.oldestNeeded());
        }
        if (end.body() instanceof ControlEntry controlEntry) {
            activeConfigurations.add(ActiveConfiguration.of(end, controlEntry));
            useNewestConfiguration();
        }
        row.lastTerm = end.term();
        row.setTip(batch.signedHead());
    }

    boolean isExtendedBy(Block block, int entry) {
        return row.isExtendedBy(block, entry);
    }

    void append(Run run) {
        Invariant.check(isExtendedBy(run.entries(), 0), "a run extends the log");
        row.skipTo(run.end(), row.oldestNeeded());
        row.setTip(run.signedHead());
    }

    /** How often the log has been cut. */
    int cuts() {
        return row.cuts;
    }

    /** See {@link LogEnd#markSynced}. */
    boolean markSynced(long index, int cutsThen) {
        return row.markSynced(index, cutsThen);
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
        row.setTip(newHead);
    }

    /** Gives up every entry for a base. What it covers is safe elsewhere, so it need not wait for a sync here. */
    void startFrom(Base base) {
        row.cuts++;
        row.startFrom(base.end());
        committedActive = ActiveConfiguration.of(base.control(), (ControlEntry) base.control().body());
        activeConfigurations.clear();
        activeConfigurations.add(committedActive);
        useNewestConfiguration();
        row.lastTerm = base.end().term();
        row.committedIndex = row.lastIndex();
        row.syncedIndex = row.lastIndex();
        row.setTip(base.tip());
    }

    private void cutAfter(long index) {
        row.cuts++;
        row.cutAfter(index);
        activeConfigurations.removeIf(dropped -> dropped.index > index);
        useNewestConfiguration();
        row.lastTerm = last().term();
        row.syncedIndex = Math.min(row.syncedIndex, index);
    }

    /** Commits every whole sealed batch through {@code index}, and returns whether that is news. */
    boolean commit(long index) {
        boolean news = row.raiseCommit(index);
        retireActiveConfigurations();
        return news;
    }

    private void retireActiveConfigurations() {
        while (committedActive.index < activeConfiguration.index
                && activeConfigurations.get(1).index <= row.committedIndex) {
            activeConfigurations.removeFirst();
            committedActive = activeConfigurations.getFirst();
        }
    }

    void tick() {
        row.shrink(row.oldestNeeded());
        if (row.tipLeaves() > MAX_IDLE_LEAVES) {
            if (idleIndex != row.lastIndex()) {
                idleIndex = row.lastIndex();
                idleSince = host.now();
            } else if (host.now() - idleSince > host.timing().patience()) {
                row.setTip(tip());
            }
        }
    }
}
