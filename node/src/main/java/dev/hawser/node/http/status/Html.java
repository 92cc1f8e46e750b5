package dev.hawser.node.http.status;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds a page. Tags and class names come from the code; all text and attribute values are escaped here. */
final class Html {
    /** A number that is already text. */
    record Figure(String text) {
        @Override
        public String toString() {
            return text;
        }
    }

    private final StringBuilder page = new StringBuilder();

    /** {@code attributes} are names and values in turn. */
    Html open(String tag, String... attributes) {
        page.append('<').append(tag);
        for (int i = 0; i + 1 < attributes.length; i += 2) {
            page.append(' ').append(attributes[i]).append("=\"");
            text(attributes[i + 1]);
            page.append('"');
        }
        page.append('>');
        return this;
    }

    Html close(String tag) {
        page.append("</").append(tag).append('>');
        return this;
    }

    Html element(String tag, String text, String... attributes) {
        return open(tag, attributes).text(text).close(tag);
    }

    Html text(String text) {
        text.codePoints().forEach(point -> {
            if ("<>&\"'".indexOf(point) >= 0) {
                page.append("&#").append(point).append(';');
            } else {
                page.appendCodePoint(point);
            }
        });
        return this;
    }

    /** Text in which commands stand between backticks. */
    Html prose(String text) {
        String[] parts = text.split("`", -1);
        for (int i = 0; i < parts.length; i++) {
            element(i % 2 == 0 ? "span" : "code", parts[i]);
        }
        return this;
    }

    /** Only for markup that is part of the program. */
    Html trusted(String markup) {
        page.append(markup);
        return this;
    }

    Html section(String title) {
        return open("section").element("h2", title);
    }

    Html note(String text) {
        return element("p", text, "class", "faint");
    }

    /** Shows at most {@code most} rows, and says how many it left out. Columns of numbers are aligned right. */
    Html table(List<String> heads, List<List<Object>> rows, int most) {
        return table(heads, rows, most, null);
    }

    /** With a prefix, each row can be linked to by that and its first cell. */
    Html table(List<String> heads, List<List<Object>> rows, int most, @Nullable String anchorPrefix) {
        if (rows.isEmpty()) {
            return this;
        }
        List<String> styles = IntStream.range(0, heads.size())
                .mapToObj(
                        i -> rows.stream().anyMatch(row -> row.get(i) instanceof Number || row.get(i) instanceof Figure)
                                ? "number"
                                : "")
                .toList();
        open("table").open("tr");
        for (int i = 0; i < heads.size(); i++) {
            element("th", heads.get(i), "class", styles.get(i));
        }
        close("tr");
        for (List<Object> row : rows.subList(0, Math.min(most, rows.size()))) {
            open("tr", anchorPrefix == null ? new String[0] : new String[]{"id", anchorPrefix + row.getFirst()});
            for (int i = 0; i < heads.size(); i++) {
                element("td", row.get(i) instanceof Number number ? number(number.longValue()) : row.get(i).toString(),
                        "class", styles.get(i));
            }
            close("tr");
        }
        close("table");
        return rows.size() > most ? note("And " + number(rows.size() - most) + " more.") : this;
    }

    static String number(long value) {
        return String.format(Locale.ROOT, "%,d", value);
    }

    @Override
    public String toString() {
        return page.toString();
    }
}
