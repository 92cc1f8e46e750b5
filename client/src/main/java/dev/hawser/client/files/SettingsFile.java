package dev.hawser.client.files;

import dev.hawser.transport.Addresses;
import dev.hawser.transport.Der;
import dev.hawser.wire.MalformedException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** A file of {@code name = value} lines and {@code #} comments. Errors name the file, the line and the cause. */
public final class SettingsFile {
    private static final int MAX_BYTES = 4 << 20;

    private record Line(int number, String name, String value) {}

    private final Path path;
    private final List<Line> lines = new ArrayList<>();

    /** Reads a file in which only {@code names} may appear. {@code what} says in errors what it should be. */
    public SettingsFile(Path path, String what, List<String> names) throws IOException {
        this.path = path;
        int number = 0;
        for (String raw : text(path, what).lines().toList()) {
            number++;
            String line = raw.strip();
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            int equals = line.indexOf('=');
            String name = line.substring(0, Math.max(equals, 0)).strip();
            // Anything else may be part of a secret, so it is not quoted.
            if (!name.matches("[\\p{L}0-9_. -]{1,32}")) {
                throw error(number, "expected \"name = value\"; is this a " + what + "?");
            }
            if (!names.contains(name)) {
                throw error(number,
                        "unknown setting \"" + name + "\"; a " + what + " takes " + String.join(", ", names));
            }
            lines.add(new Line(number, name, line.substring(equals + 1).strip()));
        }
    }

    private static String text(Path path, String what) throws IOException {
        String cause;
        try {
            if (!Files.isDirectory(path) && Files.size(path) <= MAX_BYTES) {
                String text = Files.readString(path);
                return text.startsWith("\uFEFF") ? text.substring(1) : text;
            }
            cause = Files.isDirectory(path) ? "it is a folder" : "it is too large to be one";
        } catch (NoSuchFileException e) {
            cause = "there is no such file";
        } catch (AccessDeniedException e) {
            cause = "permission denied";
        } catch (CharacterCodingException e) {
            cause = "it is not UTF-8 text; save it as UTF-8";
        }
        throw new IOException("cannot read the " + what + " " + path + ": " + cause);
    }

    /** Every value of a name that may repeat. {@code parse} throws an unchecked exception that gives the cause. */
    public <T> List<T> all(String name, Function<String, T> parse) throws IOException {
        List<T> values = new ArrayList<>();
        for (Line line : lines) {
            if (line.name().equals(name)) {
                try {
                    values.add(parse.apply(line.value()));
                } catch (IllegalArgumentException | MalformedException e) {
                    throw error(line.number(), "bad " + name + ": " + e.getMessage());
                }
            }
        }
        return values;
    }

    public <T> T optional(String name, Function<String, T> parse, T absent) throws IOException {
        List<Line> found = lines.stream().filter(line -> line.name().equals(name)).toList();
        if (found.size() > 1) {
            throw error(found.get(1).number(), name + " is already set on line " + found.get(0).number());
        }
        return found.isEmpty() ? absent : all(name, parse).get(0);
    }

    public <T> T required(String name, Function<String, T> parse) throws IOException {
        return optional(name, parse, atLeastOne(name, parse).get(0));
    }

    public <T> List<T> atLeastOne(String name, Function<String, T> parse) throws IOException {
        List<T> values = all(name, parse);
        if (values.isEmpty()) {
            throw new IOException(path + ": the setting \"" + name + "\" is missing");
        }
        return values;
    }

    /** Parses {@code host:port} addresses separated by commas. */
    public static List<String> addresses(String value) {
        List<String> addresses = Stream.of(value.split(",", -1)).map(String::strip).filter(text -> !text.isEmpty())
                .toList();
        addresses.forEach(Addresses::parse);
        return addresses;
    }

    public static byte[] decode(String base64) {
        try {
            return Base64.getDecoder().decode(base64);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("not base64; was the line cut or wrapped?", e);
        }
    }

    public static String encode(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    public static X509Certificate certificate(String base64) {
        return Der.certificate(decode(base64));
    }

    public static String encode(X509Certificate certificate) {
        return encode(Der.bytes(certificate));
    }

    private IOException error(int line, String cause) {
        return new IOException(path + ", line " + line + ": " + cause);
    }
}
