package dev.hawser.sim.checks;

import static dev.hawser.protocol.Shards.DIRECTORY;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Sections;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Transfers;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * P6: an event id commits once in its stream, however appends group it. Each entry is what some append had left to
 * write, and each answer is true of the committed log.
 */
final class ExactlyOnce extends Check {
    /** What an append must get from a stream. */
    private enum Due {
        WRITE, DUPLICATE, ID_CONFLICT, VERSION_CONFLICT
    }

    /** @param stored how many of the append's ids the stream has */
    private record Judgement(Due due, int stored) {}

    private final Map<List<String>, History.Fact> committed = new HashMap<>();
    private final Map<Event, List<Request.Append>> byLastEvent = new HashMap<>();
    private final Set<List<Object>> claimed = new HashSet<>();
    /** Whether some attempt of an append wrote; false once a conflict has told a client that none did or can. */
    private final Map<Request.Append, Boolean> wrote = new HashMap<>();

    ExactlyOnce(World world) {
        super(world, "P6 exactly once");
        history.directory().topology().shards().boxed().flatMap(shard -> history.log(shard).stream()).forEach(fact -> {
            fact.entry.events().forEach(restored -> committed.put(key(restored), fact));
        });
    }

    @Override
    public void asked(Call call) {
        if (call.request instanceof Request.Append append && !append.events().isEmpty()) {
            byLastEvent.computeIfAbsent(append.events().getLast(), _ -> new ArrayList<>()).add(append);
        }
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        for (StoredEvent event : fact.entry.events()) {
            History.Fact first = committed.put(key(event), fact);
            require(first == null, () -> fact + " repeats " + first);
        }
        boolean isAtomic = Transfers.isTransfer(fact.entry)
                || (fact.entry.body() instanceof Sections all && all.atomic());
        for (EventBatch eventBatch : isAtomic ? List.<EventBatch>of() : fact.entry.body().sections()) {
            UnsequencedAppend unsequenced = eventBatch.unsequenced();
            require(fact.entry.shard() == DIRECTORY || byLastEvent
                    .getOrDefault(unsequenced.events().getLast(), List.of())
                    .stream().anyMatch(append -> wrote.getOrDefault(append, true) && mayWrite(append, eventBatch)),
                    () -> fact + " is not what any append had left to write there");
        }
    }

    private static List<String> key(StoredEvent stored) {
        return List.of(stored.tenant(), stored.stream(), stored.event().id());
    }

    private boolean mayWrite(Request.Append append, EventBatch eventBatch) {
        Judgement judgement = judge(append, eventBatch.firstVersion() - 1);
        return judgement.due == Due.WRITE
                && append.events().subList(judgement.stored, append.events().size())
                        .equals(eventBatch.unsequenced().events());
    }

    @Override
    public void answered(Call call, Reply reply) {
        if (!(call.request instanceof Request.Append append)) {
            return;
        }
        if (reply instanceof Reply.Appended appended) {
            checkSuccess(call, append, appended);
        } else if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.ID_CONFLICT) {
            requireDue(call, reply, judge(append, Long.MAX_VALUE), Due.ID_CONFLICT);
            settle(call, append, false);
            world.reach(Landmark.ID_CONFLICT, call.boot);
        } else if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.VERSION_CONFLICT) {
            requireDue(call, reply, judge(append, failure.version()), Due.VERSION_CONFLICT);
            if (failure.version() > append.expectedVersion()) {
                settle(call, append, false);
            }
        }
    }

    private void checkSuccess(Call call, Request.Append append, Reply.Appended appended) {
        requireDue(call, appended, judge(append, Long.MAX_VALUE), Due.DUPLICATE);
        Event last = append.events().getLast();
        History.Fact fact = committed.get(List.of(append.tenant(), append.stream(), last.id()));
        EventBatch eventBatch = fact == null
                ? null
                : fact.entry.body().sections().stream()
                        .filter(section -> section.unsequenced().stream().equals(append.stream())
                                && section.lastVersion() >= appended.version())
                        .findFirst().orElse(null);
        if (fact == null || eventBatch == null
                || !fact.equals(entryOf(appended.token(), append.tenant()))
                || appended.version() != eventBatch.firstVersion()
                        + bare(eventBatch.unsequenced().events()).indexOf(last.withMetadata(null))) {
            throw violation(call + " gives " + Words.of(appended) + ", and the log has " + fact);
        }
        boolean regrouped = !bare(eventBatch.unsequenced().events()).equals(bare(append.events()));
        if (appended.duplicate()) {
            world.reach(regrouped ? Landmark.REGROUPED_DUPLICATE : Landmark.DUPLICATE, call.boot);
        } else {
            require(appended.written() == eventBatch.unsequenced().events().size() && mayWrite(append, eventBatch)
                    && fact.maker.equals(call.boot) && claimed.add(List.of(fact, append.stream(), appended.version())),
                    () -> call + " gives " + Words.of(appended) + ", and did not write that as " + fact);
            settle(call, append, true);
            world.reach(regrouped ? Landmark.PARTLY_STORED : Landmark.APPENDED, call.boot);
        }
    }

    private void requireDue(Call call, Reply reply, Judgement judgement, Due given) {
        require(judgement.due == given, () -> call + " gives " + Words.of(reply) + " where " + judgement + " is due");
    }

    /** The client takes some conflicts as proof that its unanswered attempts wrote nothing, and never will. */
    private void settle(Call call, Request.Append append, boolean written) {
        Boolean before = wrote.put(append, written);
        require(before == null || before == written, () -> call + " both writes and has a lasting conflict");
    }

    /** Metadata is written with an event, and is no part of what makes a retry. */
    private static List<Event> bare(List<Event> events) {
        return events.stream().map(event -> event.withMetadata(null)).toList();
    }

    /** Judges an append against its stream as it was at a version. */
    private Judgement judge(Request.Append append, long version) {
        List<Event> stream = bare(history.stream(append.tenant(), append.stream()).stream().limit(version)
                .map(StoredEvent::event).toList());
        List<Event> asked = bare(append.events());
        List<String> ids = asked.stream().map(Event::id).toList();
        List<Event> stored = stream.stream().filter(event -> ids.contains(event.id())).toList();
        long expected = append.expectedVersion();
        Due due;
        if (!stored.equals(asked.subList(0, stored.size()))) {
            due = Due.ID_CONFLICT;
        } else if (stored.size() == asked.size()) {
            due = Due.DUPLICATE;
        } else {
            due = expected == Request.Append.ANY_VERSION
                    || (expected <= stream.size() && stream.subList((int) expected, stream.size()).equals(stored))
                            ? Due.WRITE
                            : Due.VERSION_CONFLICT;
        }
        return new Judgement(due, stored.size());
    }
}
