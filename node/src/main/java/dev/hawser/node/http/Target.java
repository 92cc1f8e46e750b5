package dev.hawser.node.http;

import dev.hawser.api.Limits;
import dev.hawser.wire.WireReader;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request's path and query, decoded strictly: a name is exactly what the caller meant, or is refused. Only a type may repeat. */
record Target(List<String> path, Map<String, String> query, List<String> types) {
    /** Keeps every number inside what the wire format carries. */
    static final int MAX_DIGITS = 18;

    /** Empty, these mean "from the start" or "none", as in a script's first turn round a loop. */
    private static final Set<String> MAY_BE_EMPTY = Set.of("cursor", "after", "prefix", "ignore");

    static Target parse(String uri) {
        String local = uri.startsWith("/") ? uri : uri.replaceFirst("^https?://[^/]*", "");
        if (!local.startsWith("/")) {
            throw Problem.badRequest("the path must start with /");
        }
        int mark = local.indexOf('?');
        List<String> path = new ArrayList<>();
        // Split before decoding, so that %2F stays inside its name. A plus is a space only in the query.
        for (String segment : local.substring(1, mark < 0 ? local.length() : mark).split("/", -1)) {
            path.add(decode(segment.replace("+", "%2B")));
        }
        List<String> types = new ArrayList<>();
        return new Target(path, mark < 0 ? Map.of() : parseQuery(local.substring(mark + 1), types), types);
    }

    /** Refuses other parameters and empty ones, because a misspelt or lost token would silently change the answer. */
    void allow(String... names) {
        for (String name : query.keySet()) {
            if (!Arrays.asList(names).contains(name)) {
                throw Problem.badRequest("unknown query parameter " + Problem.quote(name) + "; this request takes "
                        + (names.length == 0 ? "none" : String.join(", ", names)));
            }
            if (name.equals("type") ? types.contains("") : text(name) == null && !MAY_BE_EMPTY.contains(name)) {
                throw Problem.badRequest("the query parameter " + name + " is empty; give it a value, or leave it out");
            }
        }
    }

    /** Null if the parameter is absent, or empty where {@link #allow} lets it be. */
    @Nullable
    String text(String name) {
        String value = query.get(name);
        return value == null || value.isEmpty() ? null : value;
    }

    long number(String name, long least, long otherwise) {
        String value = text(name);
        if (value == null) {
            return otherwise;
        }
        if (value.length() > MAX_DIGITS || !value.chars().allMatch(c -> c >= '0' && c <= '9')
                || Long.parseLong(value) < least) {
            throw Problem
                    .badRequest(name + " must be a whole number, " + least + " or more, not " + Problem.quote(value));
        }
        return Long.parseLong(value);
    }

    /** Whether a parameter has the second of its two values, the first of which is its default. */
    boolean choice(String name, String usual, String other) {
        String value = text(name);
        if (value != null && !value.equals(usual) && !value.equals(other)) {
            throw Problem.badRequest(name + " is " + other + " or " + usual + ", not " + Problem.quote(value));
        }
        return other.equals(value);
    }

    /** The page size. A larger one than the limit gets a full page, and the reply says where to go on. */
    int limit() {
        return (int) Math.min(number("limit", 1, 100), Limits.PAGE_EVENTS);
    }

    private static Map<String, String> parseQuery(String text, List<String> types) {
        Map<String, String> query = new HashMap<>();
        for (String pair : text.split("&", -1)) {
            String[] parts = pair.split("=", 2);
            String name = decode(parts[0]);
            String value = parts.length == 2 ? decode(parts[1]) : "";
            if (name.equals("type")) {
                types.add(value);
            }
            if (!pair.isEmpty() && query.put(name, value) != null && !name.equals("type")) {
                throw Problem.badRequest("the query parameter " + Problem.quote(name) + " is given twice");
            }
        }
        return query;
    }

    private static boolean isPlain(String text) {
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            if (next >= 0x80 || next == '%' || next == '+') {
                return false;
            }
        }
        return true;
    }

    /** Decodes through bytes, since decoding straight to text would give two malformed names the same stream. */
    private static String decode(String text) {
        if (isPlain(text)) {
            return text;
        }
        byte[] bytes;
        try {
            bytes = URLDecoder.decode(text, StandardCharsets.ISO_8859_1).getBytes(StandardCharsets.ISO_8859_1);
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(Problem.quote(text) + " has a bad percent escape; write a percent sign as %25");
        }
        String decoded = WireReader.utf8(bytes);
        if (decoded == null) {
            throw Problem.badRequest(Problem.quote(text) + " is not percent-encoded UTF-8");
        }
        return decoded;
    }
}
