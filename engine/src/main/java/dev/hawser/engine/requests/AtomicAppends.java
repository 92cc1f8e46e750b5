package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StreamHead;
import dev.hawser.engine.history.History;
import dev.hawser.engine.history.NeedsArchiveException;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.NotInMemoryException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides one shard's atomic appends. Unlike a plain append, one is never cut down to its new events: either none of its ids
 * is stored, or one earlier append stored them all. See journal/atomic-appends.md.
 */
final class AtomicAppends {
    private record Stored(EventBatch section, int place) {
        long version() {
            return section.firstVersion() + place;
        }

        boolean isRepeatedBy(UnsequencedAppend retry, int at) {
            return section.hasStubs()
                    ? Overlap.mayRepeat(retry.events().get(at), section.unsequenced().dataBytes())
                    : Overlap.repeats(retry, at, section.unsequenced().events().get(place));
        }
    }

    private final Appends appends;
    private final HostedShard shard;
    private final ShardSet set;
    private final Proposer proposer;

    AtomicAppends(Appends appends, HostedShard shard, ShardSet set) {
        this.appends = appends;
        this.shard = shard;
        this.set = set;
        proposer = appends.proposer;
    }

    /** On the loop of a leader that takes proposals. All the lookups hold within this call, so they show one state of the log. */
    void decide(PendingAtomic atomic) {
        try {
            atomic.parts.forEach(part -> part.lookup = appends.current(part.lookup, part.events));
        } catch (NeedsArchiveException | NotInMemoryException why) {
            appends.lookUpElsewhere(atomic, why);
            return;
        }
        for (PendingAtomic.Part part : atomic.parts) {
            if (appends.isErased(atomic, part.events, Objects.requireNonNull(part.lookup))) {
                return;
            }
        }
        if (!isRepeat(atomic) && !appends.isFrozen(atomic)) {
            admit(atomic);
        }
    }

    /** Returns whether one of the ids is taken, in which case the append is dealt with. */
    private boolean isRepeat(PendingAtomic atomic) {
        for (PendingAtomic.Part part : atomic.parts) {
            if (appends.waitsForIds(atomic, part.events)) {
                return true;
            } else if (Objects.requireNonNull(part.lookup).repeats()) {
                if (!appends.waitsForAudit(atomic)) {
                    new Turns(shard, set, atomic, history -> compare(history, atomic, part.events)).amongLookups();
                }
                return true;
            }
        }
        return false;
    }

    /** A stream's proposed version counts, since this entry can commit only after the one that has it. */
    private void admit(PendingAtomic atomic) {
        long now = set.loop.platform.wallMillis();
        List<EventBatch> sections = new ArrayList<>(atomic.parts.size());
        for (PendingAtomic.Part part : atomic.parts) {
            long newest = proposer.holding(part.events.streamKey());
            long version = newest != 0 ? proposer.version(part.events.streamKey()) : committedVersion(part);
            if (version == Removal.ERASED_VERSION) {
                appends.retryAfter(newest, atomic);
                return;
            } else if (!part.allows(version)) {
                conflict(atomic, newest);
                return;
            }
            String problem = version == 0 ? Limits.newStreamProblem(part.events.stream()) : null;
            if (problem != null) {
                atomic.refuse(ErrorCode.BAD_REQUEST, problem);
                return;
            }
            part.lastVersion = version + part.events.eventKeys().size();
            if (part.isWritten()) {
                sections.add(new EventBatch(version + 1, now, part.events));
            }
        }
        appends.propose(atomic, EventsBody.of(sections));
    }

    /** Only committed versions are reported. If those all fit, the proposal that is in the way may yet be lost. */
    private void conflict(PendingAtomic atomic, long inTheWay) {
        List<PendingAtomic.Part> failed = atomic.parts.stream().filter(part -> !part.allows(committedVersion(part)))
                .toList();
        if (failed.isEmpty()) {
            appends.retryAfter(inTheWay, atomic);
        } else if (atomic.provedFresh) {
            PendingAtomic.Part first = failed.getFirst();
            atomic.answer(Reply.Failure.ofConflicts(
                    "the stream '" + first.events.stream() + "' is at version " + committedVersion(first)
                            + ", not " + first.expectedVersion
                            + (failed.size() == 1 ? "" : "; in all, " + failed.size() + " streams are not as expected"),
                    failed.stream().map(part -> new StreamHead(part.events.stream(), committedVersion(part)))
                            .toList()));
        } else {
            appends.retryWhenFresh(atomic);
        }
    }

    private static long committedVersion(PendingAtomic.Part part) {
        return Objects.requireNonNull(part.lookup).version();
    }

    /** Away from the loop. One of the ids of {@code repeating} is stored, so a retry must be all in the append that has its first. */
    private Reply compare(History history, PendingAtomic atomic, UnsequencedAppend repeating) {
        long index = history.findEvent(shard.id, repeating.streamKey(), repeating.eventKeys().getFirst(),
                repeating.eventIds().getFirst());
        if (index == 0) {
            return overlap(repeating, repeating, 0);
        }
        Entry entry = Pages.entry(history, shard.id, index);
        Map<Key, Stored> stored = appendHolding(entry, Key.of(repeating, 0));
        if (!stored.containsKey(Key.of(repeating, 0))) {
            throw new DamagedException(shard.id, 0);
        }

        List<Long> versions = new ArrayList<>();
        for (PendingAtomic.Part part : atomic.parts) {
            long version = part.isWritten() ? 0 : part.expectedVersion;
            for (int at = 0; at < part.events.eventKeys().size(); at++) {
                Stored first = stored.get(Key.of(part.events, at));
                if (first == null) {
                    return overlap(repeating, part.events, at);
                } else if (!first.isRepeatedBy(part.events, at)) {
                    return differs(part.events, at, " with other content");
                } else if (first.version() < version) {
                    return differs(part.events, at, " in another place; a retry must keep the order of its events");
                }
                version = first.version();
            }
            versions.add(version);
        }
        set.loop.counters.add(Counters.Kind.DUPLICATES, 1);
        return new Reply.Atomic(versions, proposer.token(entry.position(), repeating.tenantId()), true);
    }

    /** With the stream's, since a stub of another stream may claim any event's. */
    private record Key(Id128 stream, Id128 event) {
        static Key of(UnsequencedAppend events, int place) {
            return new Key(events.streamKey(), events.eventKeys().get(place));
        }
    }

    /** The events, by key, of the append that stored one. The other sections of a packed entry are other appends. */
    private static Map<Key, Stored> appendHolding(Entry entry, Key key) {
        boolean isOneAppend = entry.body() instanceof EventsBody body && body.atomic();
        Map<Key, Stored> stored = new HashMap<>();
        for (EventBatch section : entry.body().sections()) {
            List<Id128> keys = section.unsequenced().eventKeys();
            if (isOneAppend || section.placeOf(key.stream, key.event) >= 0) {
                for (int place = 0; place < keys.size(); place++) {
                    stored.put(Key.of(section.unsequenced(), place), new Stored(section, place));
                }
            }
        }
        return stored;
    }

    private static Reply overlap(UnsequencedAppend repeating, UnsequencedAppend apart, int event) {
        return Reply.Failure.of(ErrorCode.ID_CONFLICT,
                "the stream '" + repeating.stream()
                        + "' already has one of these ids, from an append that did not write '"
                        + apart.events().get(event).id() + "' to '" + apart.stream()
                        + "'; an atomic append must be all new, or all a retry");
    }

    private static Reply differs(UnsequencedAppend retry, int event, String how) {
        return Reply.Failure.of(ErrorCode.ID_CONFLICT,
                "the stream '" + retry.stream() + "' already has the id '" + retry.events().get(event).id() + "'"
                        + how);
    }
}
