package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Line;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** Checks that each transfer is in every reader's books whole and once, or not at all, as its replies said. */
final class TransferRules {
    private static final Line.Leg NO_LEG = new Line.Leg("", 0, 0, 0);

    private final Map<String, List<Line.Transfer>> attempts;
    private final Violations violations;
    private final Map<String, Line.Leg> lastOfStream = new HashMap<>();
    private final Set<String> posted = new HashSet<>();

    /** For one reader. */
    private TransferRules(History history, String bank, Violations violations) {
        attempts = history.all(Line.Transfer.class).stream().filter(attempt -> attempt.bank().equals(bank))
                .collect(Collectors.groupingBy(Line.Transfer::id));
        this.violations = violations;
    }

    static void check(History history, Violations violations) {
        Map<List<String>, TransferRules> readers = new HashMap<>();
        BiFunction<String, String, TransferRules> of = (bank, reader) -> readers.computeIfAbsent(List.of(bank, reader),
                _ -> new TransferRules(history, bank, violations));
        for (Line line : history.lines()) {
            switch (line) {
                case Line.Posted next -> of.apply(next.bank(), next.reader()).post(next);
                case Line.Closed end -> of.apply(end.bank(), end.reader()).close();
                case Line.Counterpart read when read.head() < read.version() -> violations.add(Rule.BEHIND_TOKEN, read);
                default -> {
                }
            }
        }
    }

    private void post(Line.Posted append) {
        List<Line.Transfer> tries = attempts.getOrDefault(append.id(), List.of());
        boolean follows = true;
        for (Line.Leg leg : append.legs()) {
            Line.Leg before = Objects.requireNonNullElse(lastOfStream.put(leg.stream(), leg),
                    NO_LEG);
            follows &= leg.version() == before.version() + 1 && leg.balance() == before.balance() + leg.amount();
        }
        if (!posted.add(append.id())) {
            violations.add(Rule.DOUBLED, append);
        } else if (append.legs().stream().mapToLong(Line.Leg::amount).sum() != 0) {
            violations.add(Rule.UNBALANCED, append);
        } else if (tries.isEmpty()) {
            violations.add(Rule.INVENTED, append);
        } else if (!tries.getFirst().legs().equals(append.legs())) {
            violations.add(Rule.CONDITION_IGNORED, append, tries.getFirst());
        } else if (!follows) {
            violations.add(Rule.BAD_FEED, append);
        } else if (tries.stream().map(Line.Transfer::call)
                .noneMatch(call -> call.ok() || call.failedWith(ErrorCode.OUTCOME_UNKNOWN))
                || tries.stream().anyMatch(attempt -> attempt.call().failedWith(ErrorCode.VERSION_CONFLICT))) {
            violations.add(Rule.FAILED_BUT_SAVED, append, tries);
        }
    }

    private void close() {
        attempts.forEach((id, tries) -> {
            List<Line.Transfer> acknowledged = tries.stream().filter(attempt -> attempt.call().ok()).toList();
            if (!acknowledged.isEmpty() && !posted.contains(id)) {
                violations.add(Rule.LOST, acknowledged.getFirst());
            } else if (acknowledged.stream().map(Line.Transfer::token).distinct().count() > 1
                    || acknowledged.stream().filter(attempt -> !attempt.duplicate()).count() > 1) {
                violations.add(Rule.DOUBLED, acknowledged);
            }
            tries.forEach(this::judge);
        });
    }

    private void judge(Line.Transfer attempt) {
        Call call = attempt.call();
        if (call.ok()) {
            if (!attempt.versions().equals(attempt.legs().stream().map(Line.Leg::version).toList())) {
                violations.add(Rule.CONDITION_IGNORED, attempt);
            }
        } else if (call.failedWith(ErrorCode.VERSION_CONFLICT)) {
            if (attempt.legs().stream()
                    .noneMatch(leg -> lastOfStream.getOrDefault(leg.stream(), NO_LEG).version() >= leg.version())) {
                violations.add(Rule.FALSE_CONFLICT, attempt);
            }
        } else if (!call.inconclusive()) {
            violations.add(Rule.WRONG_REFUSAL, attempt);
        }
    }
}
