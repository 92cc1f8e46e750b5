package dev.hawser.node.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request's {@code Accept} headers, as RFC 9110 defines them: the weight of each media range. */
record Accept(Map<String, Double> weights) {
    private static final Pattern ESCAPE = Pattern.compile("\\\\.");
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");
    private static final Pattern WEIGHT = Pattern.compile(";\\s*+q=(\\d++\\.?\\d*+|\\.\\d++)");

    static Accept of(HttpHeaders request) {
        String all = String.join(",", request.getAll(HttpHeaderNames.ACCEPT)).toLowerCase(Locale.ROOT);
        // A quoted parameter can hold commas and semicolons, and is never a weight.
        String unquoted = QUOTED.matcher(ESCAPE.matcher(all).replaceAll("")).replaceAll("");
        Map<String, Double> weights = new HashMap<>();
        for (String range : unquoted.split(",", -1)) {
            Matcher weight = WEIGHT.matcher(range);
            weights.merge(range.split(";", 2)[0].strip(), weight.find() ? Double.parseDouble(weight.group(1)) : 1.0,
                    Math::max);
        }
        return new Accept(weights);
    }

    /** Whether a type has more weight than the usual one, or as much while only a wildcard stands for the usual one. */
    boolean prefers(String type, String usual) {
        double weight = weight(type);
        return weight > weight(usual)
                || (weight > 0 && weight == weight(usual) && weights.containsKey(type) && !weights.containsKey(usual));
    }

    /** That of the most specific range which covers the type. */
    private double weight(String type) {
        for (String range : List.of(type, type.substring(0, type.indexOf('/')) + "/*", "*/*")) {
            Double weight = weights.get(range);
            if (weight != null) {
                return weight;
            }
        }
        return 0;
    }
}
