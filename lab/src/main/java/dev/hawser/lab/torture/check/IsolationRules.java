package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Line.Trespass;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that every trespass was refused, and that the refusal gave nothing away. */
final class IsolationRules {
    private IsolationRules() {}

    static void check(History history, Violations violations) {
        Map<String, Line.Revoked> revoked = history.all(Line.Revoked.class).stream()
                .collect(Collectors.toMap(Line.Revoked::credential, line -> line, (one, _) -> one));
        Map<String, Line.Probe> messages = new HashMap<>();
        Map<String, Line.Probe> firstRefusal = new HashMap<>();
        for (Line.Probe probe : history.all(Line.Probe.class)) {
            Call call = probe.call();
            if (probe.trespass() == Trespass.REVOKED_KEY && !binds(revoked.get(probe.credential()), call)) {
                continue;
            }
            messages.putIfAbsent(wording(probe), probe);
            if (call.inconclusive()) {
                continue;
            }
            if (call.ok()) {
                violations.add(Rule.TRESPASS, probe);
            } else if (!isProperRefusal(probe)) {
                violations.add(Rule.LEAK, "not the refusal that this request should get:", probe);
            } else if (probe.trespass() == Trespass.OTHER_TENANT || probe.trespass() == Trespass.GUESSED_TENANT) {
                Line.Probe other = firstRefusal.putIfAbsent(probe.request() + call.via(), probe);
                if (other != null && !wording(other).equals(wording(probe))) {
                    violations.add(Rule.LEAK, "refusals differ:", other, probe);
                }
            }
        }
        Set<String> tenants = history.tenants().keySet();
        messages.forEach((message, probe) -> {
            if (tenants.stream().anyMatch(message::contains)) {
                violations.add(Rule.LEAK, "names another tenant:", probe);
            }
        });
    }

    private static boolean binds(Line.@Nullable Revoked revocation, Call call) {
        return revocation != null && call.start() > revocation.at();
    }

    private static boolean isProperRefusal(Line.Probe probe) {
        Call call = probe.call();
        return switch (probe.trespass()) {
            case OTHER_TENANT, GUESSED_TENANT, ALL_TENANTS, READ_ONLY_KEY -> call.failedWith(ErrorCode.FORBIDDEN);
            // The tenant is the key's own, so a node may first say that it does not hold the shard.
            case OTHER_TENANTS_TOKEN, EDITED_TOKEN -> call.failedWith(ErrorCode.BAD_TOKEN)
                    || call.failedWith(ErrorCode.MISROUTED);
            case REVOKED_KEY -> call.failedWith(ErrorCode.UNAUTHENTICATED) || call.failedWith(ErrorCode.MISROUTED);
        };
    }

    /** The message without the name that the request itself supplied. */
    private static String wording(Line.Probe probe) {
        return Objects.requireNonNullElse(probe.call().message(), "").replace(probe.tenant(), "NAME");
    }
}
