package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Comparator;

/** A stream, and the version of its newest event. */
public record StreamHead(String name, long version) {
    /** The order of listings: by code point, which is that of the names' bytes in UTF-8. */
    public static final Comparator<StreamHead> BY_NAME = Comparator.comparing(StreamHead::name, StreamHead::compare);

    /** In a listing, whether the stream has been erased. Its version is then 0. */
    public boolean erased() {
        return version == 0;
    }

    private static int compare(String one, String other) {
        for (int i = 0; i < Math.min(one.length(), other.length()); i++) {
            if (one.charAt(i) != other.charAt(i)) {
                return Integer.compare(one.codePointAt(i), other.codePointAt(i));
            }
        }
        return one.length() - other.length();
    }

    void write(WireWriter out) {
        out.string(name).number(version);
    }

    static StreamHead read(WireReader in) {
        return new StreamHead(in.string(), in.number());
    }
}
