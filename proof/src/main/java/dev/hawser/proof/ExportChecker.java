package dev.hawser.proof;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.trust.ProofException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Verifies an export page by page, keeping only the names of streams with removed events. Only {@link #finish()} says that what it has seen is true. */
public final class ExportChecker {
    private final ExportHead head;
    private final Hash cluster;
    private final Deque<CheckpointBody> unfinished = new ArrayDeque<>();
    private final Map<Integer, LogPosition> lastAppends = new TreeMap<>();
    /** The current shard's. */
    private List<End> ends = List.of();
    private LogPosition last;
    private long entries;
    private long events;
    private long removedEvents;
    private final MissingBodies missing = new MissingBodies();

    public ExportChecker(ExportHead head, TrustRoot root) {
        head.verify(root);
        this.head = head;
        cluster = head.evidence().cluster();
        head.checkpoints().forEach(checkpoint -> unfinished.add(checkpoint.body()));
        last = LogPosition.origin(cluster, unfinished.getFirst().shard());
        enterShard();
        leaveFinishedShards();
    }

    public ExportHead head() {
        return head;
    }

    /** The checkpoint bodies of the shards that are still to come, the current one first. */
    public List<CheckpointBody> unfinished() {
        return List.copyOf(unfinished);
    }

    /** The index that the next page must start at. */
    public long nextIndex() {
        return last.index() + 1;
    }

    public long entries() {
        return entries;
    }

    public long events() {
        return events;
    }

    /** Those that were erased or had expired, which {@link #events} leaves out. */
    public long removedEvents() {
        return removedEvents;
    }

    /** Whether it has met stubs, and not their removal. */
    public boolean lacksRemovals() {
        return !missing.isEmpty();
    }

    /** By shard, the last entry so far that holds any tenant's events. */
    public Map<Integer, LogPosition> lastAppends() {
        return new TreeMap<>(lastAppends);
    }

    /** Checks the next page, and hands over the tenant's own entries in it. */
    public void accept(ExportPage page, Consumer<Entry> own) {
        ProofException.require(!unfinished.isEmpty(), "there is more after the last checkpoint's entry");
        CheckpointBody body = unfinished.getFirst();
        if (page.count() < 1 || page.count() > body.position().index() - last.index()) {
            throw damaged("bad entry count");
        }
        for (ExportPage.Item item : page.items) {
            link(body, item.header(), item.position());
            if (item.own() == null) {
                acceptOther(body, item.header());
            } else {
                own.accept(acceptOwn(body, item.own()));
            }
        }
        if (page.damage != null) {
            throw damaged(page.damage.getMessage());
        }
        page.items.reversed().stream()
                .filter(item -> !item.header().ownerTag().equals(Header.ownerTag(Id128.ZERO, item.header().index())))
                .findFirst().ifPresent(item -> lastAppends.put(body.shard(), item.position()));
        leaveFinishedShards();
    }

    /** Throws {@link ProofException} unless every shard has reached its checkpoint. */
    public void finish() {
        if (!unfinished.isEmpty()) {
            CheckpointBody body = unfinished.getFirst();
            throw ProofException.at(body.shard(), nextIndex(),
                    "missing: the file ends here, and the checkpoint is on entry " + body.position().index());
        }
    }

    ProofException damaged(@Nullable String how) {
        return unfinished.isEmpty()
                ? new ProofException("there is more after the last checkpoint's entry")
                : ProofException.at(unfinished.getFirst().shard(), nextIndex(), "damaged: " + how);
    }

    private Entry acceptOwn(CheckpointBody body, Entry entry) {
        if (entry.body() instanceof RulingEntry ruling && ruling.owner().equals(head.tenant().id())) {
            if (ruling.ruling() instanceof Removal removal) {
                missing.cover(removal);
            }
            return entry;
        }
        if (!(entry.body() instanceof EventsBody own) || !own.owner().equals(head.tenant().id())
                || !own.sections().getFirst().unsequenced().tenant().equals(head.tenant().tenant())) {
            throw ProofException.at(body.shard(), entry.index(), "it is not this tenant's");
        }
        for (EventBatch section : own.sections()) {
            if (section.hasStubs()) {
                missing.add(section.unsequenced(), entry.index());
                removedEvents += section.eventCount();
            } else {
                events += section.eventCount();
            }
        }
        return entry;
    }

    private void acceptOther(CheckpointBody body, Header header) {
        if (header.ownerTag().equals(Header.ownerTag(head.tenant().id(), header.index()))) {
            throw ProofException.at(body.shard(), header.index(), "it is this tenant's, and its events are withheld");
        }
    }

    private void link(CheckpointBody body, Header header, LogPosition position) {
        if (header.shard() != body.shard() || header.index() != nextIndex()) {
            throw ProofException.at(body.shard(), nextIndex(), "missing or out of order: entry " + header.index()
                    + " of shard " + header.shard() + " stands in its place");
        }
        if (!header.previous().equals(last.hash())) {
            throw last.index() == 0
                    ? ProofException.at(body.shard(), 1, "altered: it does not link to the start of the shard")
                    : ProofException.at(body.shard(), last.index(),
                            "altered: its hash is not the one that entry " + header.index() + " links to");
        }
        last = position;
        entries++;
        requireEndsAgree();
    }

    private void enterShard() {
        last = LogPosition.origin(cluster, unfinished.getFirst().shard());
        ends = head.ends(head.checkpoints().size() - unfinished.size());
        requireEndsAgree();
    }

    /** A long enough chain of another history, such as the one before a restore, must not pass for this one. */
    private void requireEndsAgree() {
        for (End end : ends) {
            if (end.position().index() == last.index() && !end.position().equals(last)) {
                throw ProofException.at(unfinished.getFirst().shard(), last.index(),
                        "altered, or the end of a rewritten chain: node " + end.seal().node() + " held another entry");
            }
        }
    }

    private void leaveFinishedShards() {
        while (!unfinished.isEmpty() && last.index() == unfinished.getFirst().position().index()) {
            CheckpointBody body = unfinished.removeFirst();
            if (!last.equals(body.position())) {
                throw ProofException.at(body.shard(), last.index(),
                        "altered, or the end of a rewritten chain: its hash is not the one in the checkpoint");
            }
            missing.requireNone(body.shard());
            if (!unfinished.isEmpty()) {
                enterShard();
            }
        }
    }
}
