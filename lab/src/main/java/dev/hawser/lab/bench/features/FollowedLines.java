package dev.hawser.lab.bench.features;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A followed feed in which each event is a line of JSON after a prefix. */
final class FollowedLines implements User.Subscription {
    private final BufferedReader lines;
    private final String prefix;
    private final Closeable source;

    FollowedLines(InputStream in, String prefix, Closeable source) {
        // This encoding keeps every byte as it is.
        this.lines = new BufferedReader(new InputStreamReader(in, StandardCharsets.ISO_8859_1), 1 << 16);
        this.prefix = prefix;
        this.source = source;
    }

    @Override
    public User.Delivery take(int count) throws IOException {
        List<String> taken = new ArrayList<>();
        while (taken.size() < count) {
            String line = lines.readLine();
            if (line == null) {
                throw new EOFException("the feed ended");
            }
            if (line.startsWith(prefix)) {
                taken.add(line);
            }
        }
        return () -> Printed
                .events(taken.stream().map(line -> ("{\"events\":[" + line.substring(prefix.length()) + "]}")
                        .getBytes(StandardCharsets.ISO_8859_1)).toList(), "", "");
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
