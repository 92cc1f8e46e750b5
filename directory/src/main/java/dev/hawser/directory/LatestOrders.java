package dev.hawser.directory;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last order about each thing that orders can set and set back. It voids those about that thing which were under way,
 * even if it changed nothing or was refused, since its signer has been told how things stand. For the applying thread.
 */
public final class LatestOrders {
    /** Far more than change while one order is under way. */
    static final int MOST_SUBJECTS = 1 << 14;

    /**
     * What a change is about.
     *
     * @param family what it shares with changes that may be meant to correct it, as a retention of another prefix
     */
    private record Subject(String exact, String family) {
        static Stream<Subject> alone(String name) {
            return Stream.of(new Subject(name, name));
        }
    }

    /** @param change a digest of what was applied, or zero for a refusal */
    private record Latest(long index, Id128 change) {}

    /** Oldest first. */
    private final LinkedHashMap<String, Latest> bySubject = new LinkedHashMap<>();
    /** What came up to this index is not known, so no order from before it can be judged. */
    private long floor;

    /** Whether a later order could undo this one, which then needs a {@link Change.AsOf}. */
    public static boolean canBeOvertaken(SignedCommand order) {
        return order.changes().stream().flatMap(LatestOrders::subjects).findAny().isPresent();
    }

    /** It has no default, so that whoever adds a kind of change must decide what happens when one comes late. */
    private static Stream<Subject> subjects(Change change) {
        return switch (change) {
            case Change.OfRules c -> Stream.of(ofRule(c));
            case Change.SetQuota c -> Subject.alone("quota " + c.tenant());
            case Change.SetFrozen c -> Subject.alone("freeze " + c.tenant());
            case Change.DrainNode c -> Subject.alone("node " + c.node());
            case Change.RemoveNode c -> Subject.alone("node " + c.node());
            case Change.RestoreNode c -> Subject.alone("node " + c.node());
            case Change.SetAddresses c -> c.nodes().stream().flatMap(node -> Subject.alone("address " + node.id()));
            case Change.SetArchive _,Change.EndArchiveMove _ -> Subject.alone("archive");
            case Change.PreferLeaders _ -> Subject.alone("leaders");
            case Change.ResumeExpiry _ -> Subject.alone("expiry");
            // Each takes a name or a number that is used once, and nothing can end it before it exists.
            case Change.CreateTenant _,Change.IssueCredential _,Change.AddNode _,Change.BeginEra _ -> Stream.empty();
            // These name the generation that they replace.
            case Change.Place _,Change.Recall _ -> Stream.empty();
            // These go only one way.
            case Change.RevokeCredential _,Change.IssueKey _,Change.RetireKeys _,Change.RaiseLevel _ -> Stream.empty();
            case Change.PublishAuthority _,Change.RetireAuthorities _,Change.EndOrders _ -> Stream.empty();
            case Change.Remark _,Change.Premise _,Change.AsOf _ -> Stream.empty();
        };
    }

    private static Subject ofRule(Change.OfRules change) {
        String rules = "rules " + change.tenant();
        return new Subject(rules + switch (change) {
            case Change.SetRetention c -> "\nretention " + c.prefix();
            case Change.ClearRetention c -> "\nretention " + c.prefix();
            case Change.PlaceHold c -> "\nhold " + c.id().low();
            case Change.ReleaseHold c -> "\nhold " + c.id().low();
            case Change.DeleteTenant _ -> "";
        }, rules);
    }

    /** Why an order is void whose signer had seen the entry at an index, or null. */
    @Nullable
    String objection(SignedCommand order, long seen, boolean isOfThisHistory) {
        if (isOvertaken(order, seen, Subject::exact)) {
            return Outcome.OVERTAKEN;
        }
        return seen < floor || !isOfThisHistory || isOvertaken(order, seen, Subject::family) ? Outcome.OUTDATED : null;
    }

    /** The very same change overtakes nothing, so a repeat does not fail for its own first try. */
    private boolean isOvertaken(SignedCommand order, long seen, Function<Subject, String> name) {
        return order.changes().stream().anyMatch(change -> subjects(change).map(name).map(bySubject::get)
                .anyMatch(latest -> latest != null && latest.index > seen && !latest.change.equals(digest(change))));
    }

    /** Notes an order that was not void. */
    void add(SignedCommand order, long index, boolean applied) {
        for (Change change : order.changes()) {
            subjects(change).flatMap(subject -> Stream.of(subject.exact, subject.family))
                    .forEach(name -> bySubject.putLast(name,
                            new Latest(index, applied ? digest(change) : Id128.ZERO)));
        }
        while (bySubject.size() > MOST_SUBJECTS) {
            voidAllBefore(bySubject.pollFirstEntry().getValue().index);
        }
    }

    /** For a recovery or a restore, which may have lost the order that overtook another. */
    void voidAllBefore(long index) {
        floor = Math.max(floor, index);
    }

    private static Id128 digest(Change change) {
        WireWriter out = new WireWriter();
        change.write(out);
        return Id128.of(Sha256.of(out));
    }

    /** Returns a writer of these as they are now, for a base. */
    Consumer<WireWriter> capture() {
        List<Map.Entry<String, Latest>> all = List.copyOf(new LinkedHashMap<>(bySubject).entrySet());
        long from = floor;
        return out -> out.number(from).list(all,
                (each, to) -> each.getValue().change.write(
                        to.string(each.getKey()).number(each.getValue().index)));
    }

    void load(WireReader in) {
        floor = in.number();
        for (int left = in.smallNumber(); left > 0; left--) {
            bySubject.put(in.string(), new Latest(in.number(), Id128.read(in)));
        }
    }
}
