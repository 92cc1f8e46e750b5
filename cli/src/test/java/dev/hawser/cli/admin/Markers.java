package dev.hawser.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Searches files for a text, also inside any Zstandard frame. It knows none of Hawser's formats. */
final class Markers {
    private static final String FRAME = new String(HexFormat.of().parseHex("28b52ffd"), ISO_8859_1);

    private Markers() {}

    /** The files under a folder that have it. They are read again if a running node deletes one meanwhile. */
    static List<Path> find(Path folder, String marker) throws IOException {
        String sought = new String(marker.getBytes(UTF_8), ISO_8859_1);
        assertTrue(Files.isDirectory(folder), folder.toString());
        while (true) {
            try {
                List<Path> found = new ArrayList<>();
                for (Path file : Vaults.files(folder)) {
                    if (has(Files.readAllBytes(file), sought)) {
                        found.add(folder.relativize(file));
                    }
                }
                return found;
            } catch (NoSuchFileException | UncheckedIOException e) {
                if (!(e instanceof NoSuchFileException || e.getCause() instanceof NoSuchFileException)) {
                    throw e;
                }
            }
        }
    }

    private static boolean has(byte[] bytes, String sought) {
        String text = new String(bytes, ISO_8859_1);
        for (int at = text.indexOf(FRAME); at >= 0; at = text.indexOf(FRAME, at + 1)) {
            if (unpack(bytes, at).contains(sought)) {
                return true;
            }
        }
        return text.contains(sought);
    }

    /** A byte at a time, since a larger read would lose the frame's end to whatever follows it. */
    private static String unpack(byte[] bytes, int from) {
        StringBuilder text = new StringBuilder();
        try (InputStream in = new ZstdInputStream(new ByteArrayInputStream(bytes, from, bytes.length - from))) {
            for (int next = in.read(); next >= 0; next = in.read()) {
                text.append((char) next);
            }
        } catch (IOException _) {
            // What follows is no frame.
        }
        return text.toString();
    }
}
