package dev.hawser.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A name such as {@code account-{key}}, whose placeholders are filled from a record or an event. */
final class Template<T> {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]*)}");

    private final List<Function<T, String>> parts = new ArrayList<>();
    private final String text;
    private final boolean constant;

    /** Throws {@link IllegalArgumentException} for a malformed text, as {@code fields} must for an unknown name. */
    Template(String text, Function<String, Function<T, String>> fields) {
        if (text.contains("${")) {
            throw new IllegalArgumentException("write a placeholder as {name}, without a dollar sign");
        }
        int end = 0;
        for (Matcher found = PLACEHOLDER.matcher(text); found.find(); end = found.end()) {
            addLiteral(text.substring(end, found.start()));
            parts.add(fields.apply(found.group(1)));
        }
        addLiteral(text.substring(end));
        this.text = text;
        constant = end == 0;
    }

    private void addLiteral(String literal) {
        if (literal.contains("{") || literal.contains("}")) {
            throw new IllegalArgumentException("its braces do not pair up");
        }
        if (!literal.isEmpty()) {
            parts.add(source -> literal);
        }
    }

    String text() {
        return text;
    }

    boolean isConstant() {
        return constant;
    }

    String fill(T source) {
        StringBuilder name = new StringBuilder();
        parts.forEach(part -> name.append(part.apply(source)));
        return name.toString();
    }
}
