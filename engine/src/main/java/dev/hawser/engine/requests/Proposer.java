package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.consensus.Row;
import dev.hawser.engine.flow.FairQueue;
import dev.hawser.engine.liveness.DelayMeter;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Sections;
import dev.hawser.protocol.log.Token;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts one shard's accepted appends into entries, knows which streams and ids those hold until they commit, and then answers
 * them. It is also the shard's lane in the {@link FairQueue}, which spares each append a cache miss. On the loop.
 */
final class Proposer extends FairQueue.Lane implements Proposals.Tenure {
    /** The index of appends that are gathered for an entry which has yet to be proposed. */
    private static final long GATHERED = Long.MAX_VALUE;

    /** An entry that has not committed. */
    private static final class Proposal {
        final LogPosition position;
        final Id128 tenantId;
        /** The others follow by {@link PendingWrite#nextInEntry}. */
        final PendingWrite first;
        final long madeAt;
        long bytes;
        FairQueue.@Nullable Account account;
        @Nullable
        Proposal next;

        Proposal(LogPosition position, Id128 tenantId, PendingWrite first, long madeAt) {
            this.position = position;
            this.tenantId = tenantId;
            this.first = first;
            this.madeAt = madeAt;
        }
    }

    /** One tenant's appends that are to share an entry. */
    private record Pack(long timeMillis, List<PendingWrite> appends, List<EventBatch> sections) {}

    private final HostedShard shard;
    private final Row row;
    private final Loop loop;
    private final FairQueue queue;
    private final Proposals table;
    private final DelayMeter meter;
    /** These two are 0 until this replica proposes, and again once it has stopped leading. */
    private long tenure;
    private long term;
    /** The table has every stream that this tenure has written after this index. */
    private long forgotten;
    private long lastIndex;
    private long lastCommitted;
    private long weight;
    private @Nullable Proposal oldest;
    private @Nullable Proposal newest;
    private @Nullable Pack pack;

    Proposer(HostedShard shard, Loop loop, FairQueue queue, Proposals table, DelayMeter meter) {
        this.shard = shard;
        row = shard.row;
        this.loop = loop;
        this.queue = queue;
        this.table = table;
        this.meter = meter;
    }

    private boolean isInTenure() {
        return tenure != 0 && row.leadsIn(term);
    }

    /** Of the appends that have not committed. */
    long weight() {
        return weight;
    }

    /** The newest uncommitted entry that has this stream or event, for {@link #indexToAwait}, or 0. */
    long holding(Id128 key) {
        long index = lastIndex > row.storedCommit() || pack != null ? table.index(table.find(tenure, key)) : 0;
        return index > row.storedCommit() && isInTenure() ? index : 0;
    }

    /** The version at which the entry {@linkplain #holding holding} the stream leaves it. */
    long version(Id128 streamKey) {
        return table.version(table.find(tenure, streamKey));
    }

    /** It may say that a stream has changed when it has not. */
    boolean isUnchangedSince(Id128 streamKey, long index) {
        return isInTenure() && index >= forgotten && index >= table.index(table.find(tenure, streamKey));
    }

    @Override
    public boolean forgets(long index) {
        if (index > lastCommitted) {
            return false;
        }
        forgotten = Math.max(forgotten, index);
        return true;
    }

    /** The time for the next append's sections. */
    long timeMillis() {
        return pack == null ? loop.platform.wallMillis() : pack.timeMillis;
    }

    /** Plain appends of one tenant share an entry from now until {@link #endPack}, which must come in the same task. */
    void beginPack() {
        pack = new Pack(timeMillis(), new ArrayList<>(), new ArrayList<>());
    }

    void endPack() {
        proposeGathered();
        pack = null;
    }

    /** An index that has been given out, as one whose commit can be waited for. */
    long indexToAwait(long index) {
        return index == GATHERED ? proposeGathered() : index;
    }

    private long proposeGathered() {
        if (pack != null && !pack.appends.isEmpty()) {
            List<EventBatch> sections = List.copyOf(pack.sections);
            propose(pack.appends.getFirst(),
                    sections.size() == 1 ? sections.getFirst() : new Sections(false, sections));
            pack.appends.clear();
            pack.sections.clear();
        }
        return lastIndex;
    }

    /** Makes appends to a stream wait for its removal, which has just been proposed. */
    void erasing(Id128 streamKey, long index) {
        beginTenure();
        placed(index);
        table.put(tenure, streamKey, index, Removal.ERASED_VERSION);
    }

    /** Lets the table forget a removal that has committed. */
    void erased(long index) {
        lastCommitted = Math.max(lastCommitted, index);
    }

    private void beginTenure() {
        if (!isInTenure()) {
            tenure = table.begin(shard.id, this);
            term = shard.replica.term();
            forgotten = Long.MAX_VALUE;
            lastIndex = 0;
            lastCommitted = 0;
        }
    }

    /** The replica must take proposals. */
    void add(PendingWrite append, EventsBody body) {
        beginTenure();
        append.term = term;
        weight += append.weight;
        if (pack == null) {
            propose(append, body);
            return;
        }
        if (!pack.appends.isEmpty()) {
            pack.appends.getLast().nextInEntry = append;
        }
        pack.appends.add(append);
        pack.sections.add((EventBatch) body);
        append.index = GATHERED;
        remember(body, GATHERED);
    }

    private void placed(long index) {
        if (lastIndex == 0 || index != lastIndex + 1) {
            // The entry before it may be a control entry that changed the voters.
            queue.place(this, shard.replica.log().configuration().voters());
        }
        forgotten = lastIndex == 0 ? index - 1 : forgotten;
        lastIndex = index;
    }

    private void propose(PendingWrite first, EventsBody body) {
        Proposal proposal = new Proposal(row.propose(body), body.owner(), first, loop.now());
        long index = proposal.position.index();
        placed(index);
        remember(body, index);
        for (PendingWrite append = first; append != null; append = append.nextInEntry) {
            append.index = index;
            proposal.bytes += append.bytes;
        }
        if (newest == null) {
            oldest = proposal;
        } else {
            newest.next = proposal;
        }
        newest = proposal;
        meter.proposed();
        proposal.account = first.tenant == null ? null : queue.proposed(first.tenant, this, proposal.bytes);
    }

    private void remember(EventsBody body, long index) {
        List<EventBatch> sections = body.sections();
        for (int at = 0; at < sections.size(); at++) {
            EventBatch section = sections.get(at);
            table.put(tenure, section.unsequenced().streamKey(), index, section.lastVersion());
            List<Id128> keys = section.unsequenced().eventKeys();
            for (int event = 0; event < keys.size(); event++) {
                table.put(tenure, keys.get(event), index, 0);
            }
        }
    }

    /** An entry at a proposal's index may be another leader's, so the hash decides. */
    void answerCommitted() {
        while (oldest != null && !shard.isDropped()) {
            Proposal proposal = oldest;
            if (proposal.position.index() > row.storedCommit()
                    || !(row.leadsIn(proposal.position.term()) || shard.replica.log().holds(proposal.position))) {
                return;
            }
            release(proposal);
            lastCommitted = proposal.position.index();
            meter.committed(proposal.madeAt);
            if (proposal.account != null) {
                queue.committed(proposal.account, this, proposal.bytes, loop.now() - proposal.madeAt);
            }
            String token = token(proposal.position, proposal.tenantId);
            for (PendingWrite append = proposal.first; append != null; append = append.nextInEntry) {
                weight -= append.weight;
                append.committed = true;
                loop.counters.add(Counters.Kind.APPENDS, 1);
                append.answer(append.written(token));
            }
        }
    }

    /** Gives up the proposals if this replica can no longer commit them. */
    void review() {
        boolean isOver = shard.isDropped() || !isInTenure();
        while (oldest != null && (isOver || !shard.replica.isLed())) {
            abandon(oldest);
        }
        if (isOver && tenure != 0) {
            table.end(tenure);
            queue.retire(this);
            tenure = 0;
            term = 0;
        }
    }

    private void abandon(Proposal proposal) {
        release(proposal);
        if (proposal.account != null) {
            queue.abandoned(proposal.account, this, proposal.bytes);
        }
        meter.abandoned(proposal.madeAt);
        for (PendingWrite append = proposal.first; append != null; append = append.nextInEntry) {
            weight -= append.weight;
            append.refuse(ErrorCode.OUTCOME_UNKNOWN,
                    "the leader lost its majority or its place before the append was confirmed; retry it with the same"
                            + " event ids");
        }
    }

    private void release(Proposal proposal) {
        oldest = proposal.next;
        newest = oldest == null ? null : newest;
        // One that has reached the old generation would keep all later ones from being collected young.
        proposal.next = null;
    }

    /** From any thread. */
    String token(LogPosition position, Id128 tenantId) {
        // The directory's entries belong to no tenant, and nothing reads them by token.
        return shard.id == Shards.DIRECTORY ? "" : new Token(shard.id, position).encode(loop.cluster(), tenantId);
    }
}
