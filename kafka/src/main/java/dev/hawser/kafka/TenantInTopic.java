package dev.hawser.kafka;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a topic that is named for a tenant and a type to one tenant. Tenants choose their types, so under {@code {tenant}-{type}} the
 * tenant {@code a} can fill any topic of {@code a-b}. A name tells its tenant only if no tenant that is copied has the separator.
 *
 * @param leads whether the tenant comes before the separator
 */
record TenantInTopic(String separator, boolean leads) {
    private static final Pattern LEADING = Pattern.compile("[^{]*\\{tenant}([^{]+)\\{.*");
    private static final Pattern TRAILING = Pattern.compile(".*}([^{}]+)\\{tenant}[^{]*");

    /** Why no tenant's topics would be its own, or null. */
    static @Nullable String problem(String topic) {
        return namesBoth(topic) && of(topic) == null
                ? "In " + HawserSourceConnector.TOPIC + ", make {tenant} the first or the last placeholder, and put a"
                        + " separator between it and {type}, or two tenants can get one topic"
                : null;
    }

    /** Null if there is nothing to keep apart, or a {@link #problem}. */
    static @Nullable TenantInTopic of(String topic) {
        if (!namesBoth(topic)) {
            return null;
        }
        Matcher leading = LEADING.matcher(topic);
        if (leading.matches()) {
            return new TenantInTopic(leading.group(1), true);
        }
        Matcher trailing = TRAILING.matcher(topic);
        return trailing.matches() ? new TenantInTopic(trailing.group(1), false) : null;
    }

    private static boolean namesBoth(String topic) {
        return topic.contains("{tenant}") && topic.contains("{type}");
    }

    void require(String tenant) {
        if (leads
                ? (tenant + separator).indexOf(separator) < tenant.length()
                : (separator + tenant).lastIndexOf(separator) > 0) {
            throw new ConnectException("With this " + HawserSourceConnector.TOPIC + ", the tenant '" + tenant
                    + "' could share a topic with another. In place of '" + separator
                    + "', use a separator that is in no tenant's name");
        }
    }
}
