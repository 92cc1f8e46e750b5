package dev.hawser.sim.checks;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.api.StreamHead;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Invocation;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Transfers;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Money is conserved at the end of every entry. Each transfer in the log is the whole of one request, at the versions that it
 * expected, and each answer to one is true of a single state of the log.
 */
final class Atomicity extends Check {
    /** Those that may still commit. */
    private final Set<Request.Atomic> open = new HashSet<>();
    /** A real client has told its caller that these wrote nothing. */
    private final Set<List<StreamAppend>> failed = new HashSet<>();
    private final Set<History.Fact> claimed = new HashSet<>();

    Atomicity(World world) {
        super(world, "atomicity");
    }

    @Override
    public void asked(Call call) {
        if (call.request instanceof Request.Atomic atomic) {
            open.add(atomic);
        }
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        if (Transfers.isTransfer(fact.entry)) {
            require(fact.entry.events().stream().mapToLong(stored -> Transfers.amount(stored.event())).sum() == 0,
                    () -> fact + " makes or destroys money");
            require(open.stream().anyMatch(atomic -> wrote(atomic, fact.entry) && !failed.contains(atomic.appends())),
                    () -> fact + " is not what any atomic append could write there");
        }
    }

    @Override
    public void answered(Call call, Reply reply) {
        if (call.request instanceof Request.Atomic atomic) {
            judge(call, atomic, reply);
            if (reply instanceof Reply.Atomic done && !done.duplicate()) {
                History.Fact fact = Objects.requireNonNull(entryOf(done.token(), atomic.tenant()));
                require(wrote(atomic, fact.entry) && fact.maker.equals(call.boot) && claimed.add(fact),
                        () -> call + " did not write " + fact);
                world.reach(Landmark.TRANSFERRED, call.boot);
            }
        }
    }

    @Override
    public void returned(Invocation call, Reply reply) {
        if (call.request instanceof Request.Atomic atomic) {
            judge(call, atomic, reply);
            if (reply instanceof Reply.Failure failure && failure.code() != ErrorCode.OUTCOME_UNKNOWN) {
                require(stored(atomic).isEmpty(), () -> call + " was written, and gives " + reply);
                failed.add(atomic.appends());
            }
        }
    }

    private void judge(Invocation call, Request.Atomic atomic, Reply reply) {
        List<StoredEvent> stored = stored(atomic);
        boolean whole = stored.stream().map(each -> each.event().withMetadata(null)).toList()
                .equals(atomic.appends().stream().flatMap(part -> part.events().stream())
                        .map(event -> event.withMetadata(null)).toList())
                && stored.stream().mapToLong(StoredEvent::index).distinct().count() == 1 && isOneAppend(atomic, stored);
        require(switch (reply) {
            case Reply.Atomic done -> whole && isResultOf(atomic, stored, done);
            case Reply.Failure failure when failure.code() == ErrorCode.ID_CONFLICT -> !whole && !stored.isEmpty();
            case Reply.Failure failure when failure.code() == ErrorCode.VERSION_CONFLICT -> {
                int shard = Objects.requireNonNull(history.shardOf(atomic));
                long beforeAnyId = stored.stream().mapToLong(each -> each.index() - 1).min()
                        .orElse(history.log(shard).size());
                yield !failure.conflicts().isEmpty() && LongStream.rangeClosed(call.committedBefore(shard), beforeAnyId)
                        .anyMatch(index -> conflicts(atomic, index).equals(failure.conflicts()));
            }
            default -> reply instanceof Reply.Failure;
        }, () -> call + " gives " + reply + ", and the log has " + stored);
    }

    /** For events of one entry. Each section of a packed entry is an append of its own. */
    private boolean isOneAppend(Request.Atomic atomic, List<StoredEvent> stored) {
        Entry entry = history.log(Objects.requireNonNull(history.shardOf(atomic)))
                .get((int) stored.getFirst().index() - 1).entry;
        return (entry.body() instanceof EventsBody body && body.atomic()) || entry.body().sections().stream()
                .anyMatch(section -> stored.stream()
                        .allMatch(each -> each.stream().equals(section.unsequenced().stream())
                                && each.version() >= section.firstVersion()
                                && each.version() <= section.lastVersion()));
    }

    private boolean isResultOf(Request.Atomic atomic, List<StoredEvent> stored, Reply.Atomic done) {
        History.Fact named = entryOf(done.token(), atomic.tenant());
        return named != null && named.entry.events().containsAll(stored)
                && done.versions().equals(atomic.appends().stream()
                        .map(part -> stored.stream().filter(each -> each.stream().equals(part.stream()))
                                .mapToLong(StoredEvent::version).max()
                                .orElse(part.expectedVersion()))
                        .toList());
    }

    private boolean wrote(Request.Atomic atomic, Entry entry) {
        return entry.body().sections().stream().map(EventBatch::unsequenced)
                .map(section -> List.of(section.tenant(), section.stream(), section.events())).toList()
                .equals(atomic.appends().stream().filter(part -> !part.events().isEmpty())
                        .map(part -> List.of(atomic.tenant(), part.stream(), part.events())).toList())
                && conflicts(atomic, entry.index() - 1).isEmpty();
    }

    /** The committed events that have its ids. */
    private List<StoredEvent> stored(Request.Atomic atomic) {
        return atomic.appends().stream().flatMap(part -> history.stream(atomic.tenant(), part.stream()).stream()
                .filter(each -> part.events().stream().anyMatch(event -> event.id().equals(each.event().id()))))
                .toList();
    }

    /** Its checks that fail once the shard is committed through an index. */
    private List<StreamHead> conflicts(Request.Atomic atomic, long index) {
        List<StreamHead> conflicts = new ArrayList<>();
        for (StreamAppend part : atomic.appends()) {
            long version = history.version(atomic.tenant(), part.stream(), index);
            if (part.expectedVersion() >= 0 && part.expectedVersion() != version) {
                conflicts.add(new StreamHead(part.stream(), version));
            }
        }
        return conflicts;
    }
}
