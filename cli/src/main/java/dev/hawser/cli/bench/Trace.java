package dev.hawser.cli.bench;

import dev.hawser.api.Limits;
import dev.hawser.cli.CliException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** A user's own traffic, from a CSV file. The whole file is checked before anything is sent. */
final class Trace implements Workload {
    private static final List<String> COLUMNS = List.of("at_us", "op", "tenant", "stream", "bytes");
    private static final Map<String, Op.Kind> KINDS = Stream.of(Op.Kind.values())
            .collect(Collectors.toMap(kind -> kind.name().toLowerCase(Locale.ROOT), kind -> kind));
    private static final long LATEST_MICROS = Long.MAX_VALUE / 1000;

    private record StreamName(long tenant, String stream) {}

    private final List<Op> ops;
    private final int[] tenantOf;
    private final double[] shares;

    private Trace(List<Op> ops, int[] tenantOf, int tenants) {
        this.ops = ops;
        this.tenantOf = tenantOf;
        shares = new double[tenants];
        ops.forEach(op -> shares[tenantOf[op.stream()]] += 1.0 / ops.size());
    }

    /** @param tenants how many tenants to spread the trace's over, by remainder; 0 for one each */
    static Trace read(Path file, int tenants) throws IOException {
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            throw CliException.usage("cannot read the trace " + file + ": it is not a readable file");
        }
        List<Op> ops = new ArrayList<>();
        Map<StreamName, Integer> streams = new LinkedHashMap<>();
        try (BufferedReader text = Files.newBufferedReader(file)) {
            text.mark(1);
            if (text.read() != '\uFEFF') {
                text.reset();
            }
            parse(file, CSVParser.parse(text, CSVFormat.DEFAULT.builder().setTrim(true).get()), ops, streams);
        } catch (UncheckedIOException e) {
            throw unreadable(file, Objects.requireNonNull(e.getCause()));
        } catch (CharacterCodingException e) {
            throw unreadable(file, e);
        }
        if (ops.isEmpty()) {
            throw CliException.usage("the trace " + file + " has no operations");
        }
        ops.sort(Comparator.comparingLong(Op::atNanos));
        Map<Long, Integer> numbers = new HashMap<>();
        int[] tenantOf = streams.keySet().stream().mapToInt(name -> tenants > 0
                ? (int) (name.tenant() % tenants)
                : numbers.computeIfAbsent(name.tenant(), _ -> numbers.size())).toArray();
        return new Trace(ops, tenantOf, tenants > 0 ? tenants : numbers.size());
    }

    private static CliException unreadable(Path file, IOException cause) {
        return CliException.usage("cannot read the trace " + file + ": "
                + (cause instanceof CharacterCodingException
                        ? "it is not UTF-8; save it as UTF-8"
                        : cause.getMessage()));
    }

    private static void parse(Path file, CSVParser parser, List<Op> ops, Map<StreamName, Integer> streams) {
        List<String> header = List.of();
        for (CSVRecord row : parser) {
            if (row.stream().allMatch(String::isEmpty)) {
                continue;
            }
            try {
                if (header.isEmpty()) {
                    header = row.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
                    require(header.containsAll(COLUMNS), "the header must be " + String.join(",", COLUMNS));
                } else {
                    ops.add(operation(row, header, streams));
                }
            } catch (IllegalArgumentException e) {
                throw CliException.usage(file + ", line " + parser.getCurrentLineNumber() + ": " + e.getMessage());
            }
        }
    }

    private static Op operation(CSVRecord row, List<String> header, Map<StreamName, Integer> streams) {
        if (row.size() != header.size()) {
            throw new IllegalArgumentException("expected " + header.size() + " fields, and found " + row.size());
        }
        Function<String, String> field = name -> row.get(header.indexOf(name));
        Op.Kind kind = KINDS.get(field.apply("op").toLowerCase(Locale.ROOT));
        if (kind == null) {
            throw new IllegalArgumentException("unknown op \"" + field.apply("op") + "\"; the ops are "
                    + String.join(", ", new TreeSet<>(KINDS.keySet())));
        }
        require(!field.apply("stream").isEmpty(), "the stream is empty");
        boolean sized = kind == Op.Kind.APPEND || kind == Op.Kind.APPEND_IF
                || (kind == Op.Kind.RETRY && !field.apply("bytes").isEmpty());
        int bytes = sized ? (int) number(field, "bytes", Limits.APPEND_BYTES) : 0;
        StreamName name = new StreamName(number(field, "tenant", Long.MAX_VALUE), field.apply("stream"));
        return new Op(number(field, "at_us", LATEST_MICROS) * 1000, kind,
                streams.computeIfAbsent(name, _ -> streams.size()), bytes);
    }

    private static long number(Function<String, String> field, String name, long most) {
        long value;
        try {
            value = Long.parseLong(field.apply(name));
        } catch (NumberFormatException e) {
            value = -1;
        }
        if (value < 0 || value > most) {
            throw new IllegalArgumentException(
                    name + " must be a whole number from 0 to " + most + ", not \"" + field.apply(name) + "\"");
        }
        return value;
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }

    @Override
    public double[] shares() {
        return shares;
    }

    @Override
    public int streamCount() {
        return tenantOf.length;
    }

    @Override
    public int tenantOf(int stream) {
        return tenantOf[stream];
    }

    /** At least a second, so that a few rows at one instant do not repeat without end while warming up. */
    @Override
    public long durationNanos() {
        return Math.max(ops.getLast().atNanos() - ops.getFirst().atNanos() + 1, TimeUnit.SECONDS.toNanos(1));
    }

    @Override
    public double requestsPerSecond() {
        return ops.size() * 1e9 / durationNanos();
    }

    @Override
    public boolean looksBack() {
        return true;
    }

    @Override
    public Supplier<Op> operations(long seed) {
        AtomicLong taken = new AtomicLong();
        return () -> {
            long count = taken.getAndIncrement();
            Op op = ops.get((int) (count % ops.size()));
            return new Op(count / ops.size() * durationNanos() + op.atNanos() - ops.getFirst().atNanos(), op.kind(),
                    op.stream(), op.bytes());
        };
    }
}
