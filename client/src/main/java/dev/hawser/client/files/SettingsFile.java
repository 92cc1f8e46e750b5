package dev.hawser.client.files;

import dev.hawser.transport.Addresses;
import dev.hawser.transport.Der;
import dev.hawser.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A file of {@code name = value} lines. A {@code #} at the start of a line or after a blank begins a remark, unless the
 * value is in quotation marks. Errors name the file, the line and the cause.
 */
public final class SettingsFile {
    private static final int MAX_BYTES = 4 << 20;

    private static final Pattern QUOTED = Pattern.compile("([\"'])(.*?)\\1(?:\\h*#.*)?", Pattern.DOTALL);
    private static final Pattern REMARK = Pattern.compile("(?:^|\\h)#.*", Pattern.DOTALL);
    private static final Pattern OUTER_BLANKS = Pattern.compile("^\\h++|(?<!\\h)\\h++$");
    /** Another syntax's remark, quotation or shell expansion, or a character that cannot be seen. */
    private static final Pattern DOUBTFUL_PATH = Pattern
            .compile("^[~=]|[#;$\"'\\p{Pi}\\p{Pf}\\p{C}\\p{Z}&&[^ ]]|\\h//|,$");

    /** {@code text} is all that follows the equals sign. */
    private record Line(int number, String name, String text) {
        boolean isQuoted() {
            return QUOTED.matcher(text).matches();
        }

        String value() {
            Matcher quoted = QUOTED.matcher(text);
            return quoted.matches() ? quoted.group(2) : trim(REMARK.matcher(text).replaceFirst(""));
        }
    }

    private final Path path;
    private final List<Line> lines = new ArrayList<>();

    /** Reads a file in which only {@code names} may appear. {@code what} says in errors what it should be. */
    public SettingsFile(Path path, String what, List<String> names) throws IOException {
        this(path, text(path, what), what, names);
    }

    /** The same, for settings that were taken from within the file. */
    public SettingsFile(Path path, String text, String what, List<String> names) throws IOException {
        this.path = path;
        int number = 0;
        for (String raw : text.lines().toList()) {
            number++;
            String line = trim(raw);
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            int equals = line.indexOf('=');
            String name = trim(line.substring(0, Math.max(equals, 0)));
            // Anything else may be part of a secret, so it is not quoted.
            if (!name.matches("[\\p{L}0-9_. -]{1,32}")) {
                throw error(number, "expected \"name = value\"; is this a " + what + "?");
            }
            if (!names.contains(name)) {
                throw error(number,
                        "unknown setting \"" + name + "\"; a " + what + " takes " + String.join(", ", names));
            }
            lines.add(new Line(number, name, trim(line.substring(equals + 1))));
        }
    }

    /** Also of the no-break spaces that come with text from a web page. */
    private static String trim(String text) {
        return OUTER_BLANKS.matcher(text.strip()).replaceAll("");
    }

    /** The file's text, without a byte-order mark. */
    public static String text(Path path, String what) throws IOException {
        String cause;
        try {
            if (!Files.isDirectory(path) && Files.size(path) <= MAX_BYTES) {
                return withoutMark(Files.readString(path));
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

    /** The same from a stream. */
    public static String text(InputStream in, String what) throws IOException {
        byte[] bytes = in.readNBytes(MAX_BYTES + 1);
        if (bytes.length > MAX_BYTES) {
            throw new IOException("cannot read the " + what + ": it is too large to be one");
        }
        try {
            return withoutMark(StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
        } catch (CharacterCodingException e) {
            throw new IOException("cannot read the " + what + ": it is not UTF-8 text; save it as UTF-8", e);
        }
    }

    public static String withoutMark(String text) {
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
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

    /**
     * A path, which starts at this file's folder. Any text is a valid path, and a wrong one makes a new, empty folder, so
     * one that may not mean what it says is refused.
     */
    public Path path(String name, String absent) throws IOException {
        Path named = optional(name, path::resolveSibling, path.resolveSibling(absent));
        for (Line line : lines.stream().filter(each -> each.name().equals(name)).toList()) {
            if (line.value().isEmpty()) {
                throw error(line.number(), "bad " + name + ": it is empty");
            }
            if (!line.text().equals(line.value()) && exists(line.text())) {
                throw error(line.number(), name + " means " + named + ", but " + path.resolveSibling(line.text())
                        + " exists; rename that, or put its whole name in quotation marks");
            }
            if (!line.isQuoted() && DOUBTFUL_PATH.matcher(line.value()).find() && !exists(line.value())) {
                throw error(line.number(), "bad " + name + ": " + line.value() + " would be a new path of exactly that"
                        + " name. Start a remark with \" #\", write ~ and $ out in full and take out what cannot be seen,"
                        + " or put the path in quotation marks");
            }
        }
        return named;
    }

    private boolean exists(String name) {
        try {
            return Files.exists(path.resolveSibling(name));
        } catch (InvalidPathException e) {
            return false;
        }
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
