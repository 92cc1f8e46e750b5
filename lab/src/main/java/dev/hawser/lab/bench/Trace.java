package dev.hawser.lab.bench;

import dev.hawser.api.Limits;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.CsvFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A user's own traffic, from a CSV file. The whole file is checked before anything is sent. */
final class Trace implements Workload {
    private static final CsvFile CSV = new CsvFile("trace", List.of("at_us", "op", "tenant", "stream", "bytes"),
            List.of(), false, CliException::usage);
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
        List<Op> ops = new ArrayList<>();
        Map<StreamName, Integer> streams = new LinkedHashMap<>();
        CSV.read(file, row -> ops.add(operation(row, streams)));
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

    private static Op operation(CsvFile.Row row, Map<StreamName, Integer> streams) {
        Op.Kind kind = KINDS.get(row.text("op").toLowerCase(Locale.ROOT));
        if (kind == null) {
            throw new IllegalArgumentException("unknown op \"" + row.text("op") + "\"; the ops are "
                    + String.join(", ", new TreeSet<>(KINDS.keySet())));
        }
        CsvFile.require(!row.text("stream").isEmpty(), "the stream is empty");
        boolean sized = kind == Op.Kind.APPEND || kind == Op.Kind.APPEND_IF
                || (kind == Op.Kind.RETRY && !row.text("bytes").isEmpty());
        int bytes = sized ? (int) row.number("bytes", 0, Limits.APPEND_BYTES) : 0;
        StreamName name = new StreamName(row.number("tenant", 0, Long.MAX_VALUE), row.text("stream"));
        return new Op(row.number("at_us", 0, LATEST_MICROS) * 1000, kind,
                streams.computeIfAbsent(name, _ -> streams.size()), bytes);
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
