package dev.hawser.protocol.log;

import java.util.List;

/** A body that holds events, all of one tenant and proposed at one time. */
public sealed interface EventsBody extends Body permits EventBatch, Sections {
    /** The leader's clock when it was proposed. */
    long timeMillis();

    /** Whether all its sections are one append. If not, each is an append of its own. */
    boolean atomic();

    /** The length of its encoding from the tenant's id on. */
    int bytesFromTenant();

    /** One append to the streams of these sections, of which there must be at least one. */
    static EventsBody of(List<EventBatch> sections) {
        return sections.size() == 1 ? sections.get(0) : new Sections(true, sections);
    }
}
