package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireWriter;
import java.util.List;

/** Events of several of one tenant's streams in one entry, which is stored whole or not at all. */
public record Sections(boolean atomic, List<EventBatch> sections) implements EventsBody {
    static final int KIND = 6;
    /** Between the tenant and the first section: a byte for the flag, and one for the count. */
    static final int LIST_BYTES = 2;

    public Sections {
        if (sections.isEmpty()) {
            throw new IllegalArgumentException("an entry without sections has no tenant");
        }
        EventBatch first = sections.get(0);
        for (EventBatch section : sections) {
            if (section.timeMillis() != first.timeMillis() || !section.owner().equals(first.owner())
                    || !section.unsequenced().tenant().equals(first.unsequenced().tenant())
                    || section.unsequenced().format() != BatchFormat.V2) {
                throw new IllegalArgumentException("sections are of format 2, and share their tenant and time");
            }
        }
    }

    @Override
    public long timeMillis() {
        return sections.get(0).timeMillis();
    }

    @Override
    public Id128 owner() {
        return sections.get(0).owner();
    }

    @Override
    public boolean hasFormat4Events() {
        return true;
    }

    @Override
    public boolean hasStubs() {
        return sections.stream().anyMatch(EventBatch::hasStubs);
    }

    @Override
    public Hash digest() {
        return digest(atomic, sections.stream().map(EventBatch::digest).toList());
    }

    public static Hash digest(boolean atomic, List<Hash> sectionDigests) {
        WireWriter out = beginDigest(atomic, sectionDigests.size());
        sectionDigests.forEach(digest -> digest.write(out));
        return Sha256.of(out);
    }

    static WireWriter beginDigest(boolean atomic, int sections) {
        return Domain.SECTIONS.begin().bool(atomic).number(sections);
    }

    @Override
    public int weight() {
        return UnsequencedAppend.weight(bytesFromTenant(), eventCount());
    }

    @Override
    public int bytesFromTenant() {
        int bytes = sections.get(0).unsequenced().tenantBytes() + LIST_BYTES;
        for (EventBatch section : sections) {
            bytes += Long.BYTES + section.unsequenced().bytesAfterTenant();
        }
        return bytes;
    }

    @Override
    public void write(WireWriter out) {
        sections.get(0).unsequenced().writeTenant(out.u8(KIND).number(timeMillis()));
        out.bool(atomic).list(sections,
                (section, to) -> section.unsequenced().writeAfterTenant(to.i64(section.firstVersion())));
    }
}
