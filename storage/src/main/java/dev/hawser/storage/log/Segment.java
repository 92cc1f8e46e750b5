package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import java.io.IOException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log. It covers the addresses from its base to the next segment's.
 *
 * @param compactions how many times its dead records have been taken out; with 0 it is a label and then the log's bytes
 */
public record Segment(long base, int compactions, long fileBytes) {
    private static final Pattern NAME = Pattern.compile("log-([0-7][0-9a-f]{15})\\.([0-9]{1,9})");

    public String name() {
        return "log-" + HexFormat.of().toHexDigits(base) + "." + compactions;
    }

    public boolean isCompacted() {
        return compactions > 0;
    }

    /** Returns null for any other kind of file. */
    static @Nullable Segment named(Disk disk, String name) throws IOException {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? new Segment(Long.parseLong(parts.group(1), 16), Integer.parseInt(parts.group(2)), disk.size(name))
                : null;
    }
}
