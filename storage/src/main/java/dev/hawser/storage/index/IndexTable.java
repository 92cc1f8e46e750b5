package dev.hawser.storage.index;

import dev.hawser.storage.disk.Disk;
import java.io.IOException;
import java.util.Arrays;

/** One index file, which never changes. It is mapped, so the operating system's cache decides what stays in memory. */
final class IndexTable {
    final TableLayout layout;
    final Parity parity;
    private final Disk.Mapping mapping;
    private final TableSection[] sections;

    IndexTable(Disk disk, TableLayout layout, long secret) throws IOException {
        this.layout = layout;
        if (disk.size(layout.name()) != layout.fileBytes()) {
            throw new IndexDamagedException(layout.name());
        }
        mapping = disk.map(layout.name());
        parity = new Parity(disk, layout, mapping.bytes());
        sections = new TableSection[Section.ALL.size()];
        Arrays.setAll(sections, i -> new TableSection(layout, Section.ALL.get(i), mapping.bytes(), parity, secret));
    }

    TableSection section(Section section) {
        return sections[section.ordinal()];
    }

    void checkAll() {
        layout.sections().forEach(section -> section(section).checkAll());
    }

    void close() {
        mapping.close();
    }
}
