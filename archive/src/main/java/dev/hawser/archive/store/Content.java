package dev.hawser.archive.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.List;

/** What an upload sends. A retry opens it again. */
public record Content(long size, Source source) {
    public interface Source {
        InputStream open() throws IOException;
    }

    public static Content of(byte[] bytes) {
        return of(List.of(bytes));
    }

    public static Content of(byte[] bytes, int from, int length) {
        return new Content(length, () -> new ByteArrayInputStream(bytes, from, length));
    }

    public static Content of(List<byte[]> parts) {
        return new Content(parts.stream().mapToLong(part -> part.length).sum(), () -> new SequenceInputStream(
                Collections.enumeration(parts.stream().map(ByteArrayInputStream::new).toList())));
    }

    public InputStream open() throws IOException {
        return source.open();
    }
}
