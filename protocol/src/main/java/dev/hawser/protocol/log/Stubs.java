package dev.hawser.protocol.log;

import java.util.ArrayList;
import java.util.List;

/** Takes removed events out of entries, and judges entries that come without theirs. */
public final class Stubs {
    private Stubs() {}

    /**
     * The entry with no more than the removals leave of it, or the same object if it has no more than that. The result has
     * the same bytes whether the removals are applied together or one by one.
     */
    public static Entry strip(Entry entry, Coverage removals) {
        if (!(entry.body() instanceof EventsBody body) || !hasExcess(entry, removals)) {
            return entry;
        }
        List<EventBatch> sections = new ArrayList<>();
        for (EventBatch section : body.sections()) {
            Remains left = leftOf(section, entry, removals);
            if (left == Remains.HEADER) {
                return entry.with(new TenantStub(body.owner(), entry.header().bodyDigest()));
            }
            sections.add(
                    new EventBatch(section.firstVersion(), section.timeMillis(), section.unsequenced().cutTo(left)));
        }
        return entry.with(sections.size() == 1 ? sections.get(0) : new Sections(body.atomic(), List.copyOf(sections)));
    }

    /** Whether {@link #strip} would take anything from it. */
    public static boolean hasExcess(Entry entry, Coverage removals) {
        return entry.body().sections().stream()
                .anyMatch(section -> leftOf(section, entry, removals).isLessThan(section.unsequenced().remains()));
    }

    /** Whether the removals account for all that the entry lacks. If not, somebody is withholding it. */
    public static boolean areCovered(Entry entry, Coverage removals) {
        if (entry.body() instanceof TenantStub stub) {
            return removals.leaves(stub.owner(), "", entry.index()) == Remains.HEADER;
        }
        return entry.body().sections().stream().noneMatch(section -> section.hasStubs()
                && section.unsequenced().remains().isLessThan(leftOf(section, entry, removals)));
    }

    private static Remains leftOf(EventBatch section, Entry entry, Coverage removals) {
        return removals.leaves(section.owner(), section.unsequenced().stream(), entry.index());
    }
}
