package dev.hawser.storage.index;

import dev.hawser.storage.disk.Disk;
import java.io.IOException;

/** One index file, which never changes. It is mapped, so the operating system's cache decides which rows stay in memory. */
final class IndexTable {
    final TableLayout layout;
    private final Disk disk;
    private final Disk.Mapping mapping;
    private final TableSection[] sections;
    private boolean closed;

    IndexTable(Disk disk, TableLayout layout, long secret) throws IOException {
        this.disk = disk;
        this.layout = layout;
        if (disk.size(layout.name()) != layout.fileBytes()) {
            throw new IndexDamagedException(layout.name());
        }
        mapping = disk.map(layout.name());
        Parity parity = new Parity(disk, layout, mapping.bytes());
        sections = layout.kind().sections().stream()
                .map(section -> new TableSection(layout, section, mapping, parity, secret))
                .toArray(TableSection[]::new);
    }

    /** One of its kind's. */
    TableSection section(Section section) {
        return sections[layout.kind().place(section)];
    }

    void checkAll() {
        layout.sections().forEach(section -> section(section).checkAll());
    }

    void close() {
        if (!closed) {
            closed = true;
            mapping.close();
        }
    }

    void delete() throws IOException {
        close();
        disk.delete(layout.name());
    }
}
