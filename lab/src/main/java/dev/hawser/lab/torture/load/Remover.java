package dev.hawser.lab.torture.load;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.InProcess;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.records.Access;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Line.Removal.Act;
import dev.hawser.lab.torture.history.StreamName;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tenants of its own, whose streams are erased, expire, are deleted with their tenant, are held, or are kept. Each has one marked event. */
public final class Remover {
    static final int THREADS = 3;
    private static final Pattern MARK = Pattern.compile("removable-\\d+-mark");
    private static final String EXPIRING = "expiring-";
    private static final int PAUSE_MILLIS = 300;

    private final Caller caller;
    private final InProcess operator;
    private final String tenant;
    private final String key;
    private final AtomicLong numbers = new AtomicLong();
    /** By mark, the streams whose event was acknowledged. */
    private final Map<String, StreamName> written = new ConcurrentHashMap<>();
    private final Call retention;

    Remover(Caller caller, Admin admin, Path adminProfile) throws InterruptedException {
        this.caller = caller;
        operator = new InProcess(adminProfile);
        tenant = "removals-" + Integer.toString(caller.recorder.source(), 36);
        operator.run("", "tenant", "create", tenant, "--shards",
                "" + Math.min(2, admin.directory().topology().shardCount()));
        key = admin.provisioning().createCredential(Access.READ_WRITE, List.of(), "torture", null, true).key();
        long start = caller.recorder.now();
        operator.run("", "retention", "set", tenant, "--prefix", EXPIRING, "--max-age", "5s", "--yes");
        retention = ended(start, ErrorCode.OUTCOME_UNKNOWN.code(), null);
    }

    /** Writes one more stream and decides its fate. Then reads it, and an earlier one. */
    void step(RandomGenerator random) throws InterruptedException {
        Thread.sleep(PAUSE_MILLIS);
        long number = numbers.incrementAndGet();
        Fate fate = Fate.values()[(int) (number % Fate.values().length)];
        // The dot keeps a hold's prefix to one stream.
        StreamName stream = new StreamName(fate == Fate.DELETED ? tenant + "-" + number : tenant,
                (fate == Fate.EXPIRES ? EXPIRING : "stream-") + number + ".");
        if ((fate == Fate.DELETED && !command("tenant", "create", stream.tenant()).ok())
                || !write(stream, "removable-" + number + "-mark")) {
            return;
        }
        switch (fate) {
            case KEPT -> {
            }
            case EXPIRES -> note(retention, stream, Act.ORDER);
            case ERASED -> erase(stream);
            case DELETED -> note(command("tenant", "delete", stream.tenant(), "--yes"), stream, Act.ORDER);
            case HELD -> raceWithHold(stream, random.nextInt(1500));
        }
        read(stream);
        List<StreamName> all = List.copyOf(written.values());
        read(all.get(random.nextInt(all.size())));
    }

    private enum Fate {
        KEPT, EXPIRES, ERASED, DELETED, HELD
    }

    private boolean write(StreamName stream, String mark) throws InterruptedException {
        boolean saved = ask(new Request.Append(key, stream.tenant(), stream.name(), 0,
                List.of(Event.json(mark, mark, "\"" + mark + "\"")))).call().ok();
        if (saved) {
            written.put(mark, stream);
        }
        return saved;
    }

    private void raceWithHold(StreamName stream, int headStartMillis) throws InterruptedException {
        Thread holder = Thread.startVirtualThread(
                () -> note(command("hold", "add", tenant, "--prefix", stream.name()), stream, Act.HOLD));
        var _ = holder.join(Duration.ofMillis(headStartMillis));
        erase(stream);
        holder.join();
        read(stream);
        erase(stream);
        read(stream);
        note(command("hold", "release", tenant, "--prefix", stream.name()), stream, Act.RELEASE);
    }

    private void erase(StreamName stream) throws InterruptedException {
        note(ask(new Request.Erase(key, stream.tenant(), stream.name())).call(), stream, Act.ORDER);
    }

    private void read(StreamName stream) {
        read(caller.client, stream);
    }

    private Call read(HawserClient client, StreamName stream) {
        long start = caller.recorder.now();
        Reply reply = client.send(new Request.Read(key, stream.tenant(), stream.name(), 1, 1, false, null)).join();
        Call call = reply instanceof Reply.Failure failure
                ? ended(start, failure.code().code(), failure.message())
                : ended(start, ((Reply.Page) reply).events().isEmpty() ? "empty" : Call.OK, null);
        note(call, stream, Act.READ);
        return call;
    }

    /** Reads every stream, from the cluster or from one that was restored. */
    public void audit(HawserClient client) {
        for (StreamName stream : written.values()) {
            Call call = read(client, stream);
            if (call.inconclusive()) {
                caller.recorder.stuck(stream + " cannot be read: " + call.message());
                return;
            }
        }
    }

    /** Notes each event that a file under these folders still has, after a purge that began then and has succeeded. */
    public void search(List<Path> folders, long purgeStart) throws IOException {
        Map<String, Path> found = new HashMap<>();
        for (Path folder : folders) {
            Files.walkFileTree(folder.toRealPath(), new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                    try (InputStream in = Files.newInputStream(file)) {
                        marksIn(in).forEach(mark -> found.put(mark, file));
                    } catch (NoSuchFileException deletedMeanwhile) {
                        // It holds nothing any more.
                    }
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                    return failure instanceof NoSuchFileException
                            ? FileVisitResult.CONTINUE
                            : super.visitFileFailed(file, failure);
                }
            });
        }
        found.forEach((mark, file) -> {
            StreamName stream = written.get(mark);
            if (stream != null) {
                note(ended(purgeStart, Call.OK, file.toString()), stream, Act.FOUND);
            }
        });
    }

    /** A node's sparse files are gigabytes of zeros, which are passed quickly. */
    private static List<String> marksIn(InputStream in) throws IOException {
        List<String> marks = new ArrayList<>();
        byte[] zeros = new byte[1 << 16];
        byte[] piece = new byte[zeros.length];
        String last = "";
        for (int length; (length = in.readNBytes(piece, 0, piece.length)) > 0;) {
            String text = Arrays.equals(piece, zeros) ? "" : new String(piece, 0, length, StandardCharsets.ISO_8859_1);
            MARK.matcher(last + text).results().forEach(mark -> marks.add(mark.group()));
            last = text;
        }
        return marks;
    }

    /** A command that fails may have given its order. */
    private Call command(String... words) {
        long start = caller.recorder.now();
        try {
            operator.run("", words);
            return ended(start, Call.OK, null);
        } catch (CliException failure) {
            return ended(start, ErrorCode.OUTCOME_UNKNOWN.code(), failure.getMessage());
        }
    }

    private Caller.Answer ask(Request request) throws InterruptedException {
        return caller.ask(Call.Via.CLIENT, 0, request);
    }

    private Call ended(long start, String code, @Nullable String message) {
        return new Call(caller.recorder.source(), start, caller.recorder.now(), Call.Via.CLIENT, 0, code, message);
    }

    private void note(Call call, StreamName stream, Act act) {
        caller.recorder.add(new Line.Removal(call, stream, act));
    }
}
