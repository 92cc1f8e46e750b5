package dev.hawser.stores;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.store.StoreException.Kind;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * Makes every call to a store end in time, and fail only with {@link StoreException}. Nothing can make a thread return from
 * a hung mount or a stalled TLS connection, so a {@link StandIn} makes the call, and is left behind if it is late or its caller is
 * interrupted. From then on it touches none of its caller's buffers, but for the array that {@code getAll} fills.
 *
 * <p>A stand-in is never interrupted: whoever interrupts a thread in a file's channel waits until that thread's call returns.
 * A store asks {@link StandIn#requireAwaited} instead.
 */
final class GuardedStore implements ObjectStore {
    /** A call has a millisecond more for so many bytes. */
    static final long LEAST_BYTES_PER_MILLI = 256;
    /** The threads that one hang can keep. After that, only one call in each deadline is made. */
    static final int CALLS_A_HANG = 512;
    /** Calls to a mount that was replaced never return, and so many threads are the most that all such hangs may keep. */
    private static final int MOST_CALLS = 8 * CALLS_A_HANG;

    /** Of one caller's requests, and of all calls while any caller gets more than one at a time. */
    static final int MOST_TOGETHER = 128;
    private static final int CALLS_WHEN_CROWDED = CALLS_A_HANG / 2;

    private final ObjectStore store;
    private final Duration patience;
    private final Set<FutureTask<?>> calls = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;
    private int allowedCalls = CALLS_A_HANG;
    private long triedAt = System.nanoTime();

    GuardedStore(ObjectStore store, Duration patience) {
        this.store = store;
        this.patience = patience;
    }

    @Override
    public void put(String name, Content content) {
        putAll(Map.of(name, content));
    }

    @Override
    public void putAll(Map<String, Content> objects) {
        AtomicBoolean over = new AtomicBoolean();
        try {
            callAll(objects.entrySet().stream()
                    .map(object -> new Request<>("write " + object.getKey() + " to", object.getValue().size(), () -> {
                        store.put(object.getKey(), lent(object.getValue(), over));
                        return true;
                    })).toList());
        } finally {
            over.set(true);
        }
    }

    private static Content lent(Content content, AtomicBoolean over) {
        return new Content(content.size(), () -> new FilterInputStream(content.open()) {
            @Override
            public int read(byte[] into, int from, int length) throws IOException {
                int count = in.read(into, from, length);
                if (over.get()) {
                    throw new IOException("the upload was given up");
                }
                return count;
            }
        });
    }

    @Override
    public byte[] get(String name, long offset, int length) {
        return getAll(List.of(new Part(name, offset, length))).getFirst();
    }

    @Override
    public List<byte[]> getAll(List<Part> parts) {
        return callAll(parts.stream().map(part -> new Request<>("read " + part.name() + " from", part.length(),
                () -> store.get(part.name(), part.offset(), part.length()))).toList());
    }

    @Override
    public void getAll(List<Part> parts, byte[] into) {
        List<Request<Boolean>> requests = new ArrayList<>();
        int next = 0;
        for (Part part : parts) {
            int from = next;
            requests.add(new Request<>("read " + part.name() + " from", part.length(), () -> {
                store.get(part, into, from);
                return true;
            }));
            next += part.length();
        }
        callAll(requests);
    }

    @Override
    public InputStream open(String name, long offset) {
        String verb = "read " + name + " from";
        CompletableFuture<InputStream> opened = new CompletableFuture<>();
        try {
            call(verb, 0, () -> opened.complete(store.open(name, offset)));
        } catch (StoreException failure) {
            var _ = opened.thenAccept(GuardedStore::closeUnawaited);
            throw failure;
        }
        return new Download(verb, opened.resultNow());
    }

    private static void closeUnawaited(InputStream in) {
        Thread.ofPlatform().daemon().start(new FutureTask<>(closing(in)));
    }

    private static Callable<Boolean> closing(InputStream in) {
        return () -> {
            in.close();
            return true;
        };
    }

    @Override
    public List<Item> list(String folder, String after) {
        return call("list", 0, () -> store.list(folder, after));
    }

    @Override
    public List<List<Item>> listEach(List<String> folders) {
        return callAll(
                folders.stream().map(folder -> new Request<>("list", 0, () -> store.listAll(folder, ""))).toList());
    }

    /** Each read waits for all that it asks for, so a trickle is late too. */
    private final class Download extends InputStream {
        private final String verb;
        private final InputStream in;
        private byte[] piece = {};
        private boolean failed;

        Download(String verb, InputStream in) {
            this.verb = verb;
            this.in = in;
        }

        @Override
        public int read() {
            byte[] one = readNBytes(1);
            return one.length == 0 ? -1 : one[0] & 0xff;
        }

        @Override
        public byte[] readNBytes(int length) {
            return fetch(length, () -> in.readNBytes(length));
        }

        @Override
        public int read(byte[] into, int from, int length) {
            byte[] own = piece.length < length ? new byte[length] : piece;
            piece = own;
            int count = fetch(length, () -> in.readNBytes(own, 0, length));
            System.arraycopy(own, 0, into, from, count);
            return count == 0 && length > 0 ? -1 : count;
        }

        private <T> T fetch(int bytes, Callable<T> read) {
            if (failed) {
                throw failure(verb, "an earlier read has failed");
            }
            failed = true;
            T result = call(verb, bytes, read);
            failed = false;
            return result;
        }

        /** Nobody waits for it after a failure, since it may have to wait for the read that was left behind. */
        @Override
        public void close() {
            if (failed || closed) {
                closeUnawaited(in);
            } else {
                call(verb, 0, closing(in));
            }
        }
    }

    private record Request<T>(String verb, long bytes, Callable<T> work) {}

    <T> T call(String verb, long bytes, Callable<T> work) {
        return callAll(List.of(new Request<>(verb, bytes, work))).getFirst();
    }

    /** They have one deadline, and the first failure ends them all. */
    private <T> List<T> callAll(List<Request<T>> requests) {
        if (requests.isEmpty()) {
            return List.of();
        }
        String verb = requests.getFirst().verb;
        boolean isTrial = admit(verb);
        StandIn standIn = StandIn.ofThisThread();
        AtomicInteger next = new AtomicInteger();
        AtomicReferenceArray<T> results = new AtomicReferenceArray<>(requests.size());
        Callable<Boolean> work = standIn.timed(() -> {
            for (int at; (at = next.getAndIncrement()) < requests.size();) {
                results.set(at, attempt(requests.get(at), () -> next.set(requests.size())));
            }
            return true;
        });
        List<FutureTask<Boolean>> workers = new ArrayList<>();
        do {
            FutureTask<Boolean> call = new FutureTask<>(work);
            calls.add(call);
            if (closed) {
                call.cancel(false);
            }
            standIn.start(call, !workers.isEmpty(), () -> calls.remove(call));
            workers.add(call);
        } while (workers.size() < Math.min(requests.size(), MOST_TOGETHER) && next.get() < requests.size()
                && calls.size() < CALLS_WHEN_CROWDED);
        await(workers, verb,
                patience.toMillis() + requests.stream().mapToLong(Request::bytes).sum() / LEAST_BYTES_PER_MILLI);
        if (isTrial) {
            hangIsOver();
        }
        return IntStream.range(0, requests.size()).mapToObj(results::get).toList();
    }

    private <T> T attempt(Request<T> request, Runnable onFailure) {
        try {
            StandIn.requireAwaited();
            return request.work.call();
        } catch (Exception thrown) {
            onFailure.run();
            throw contained(request.verb, thrown);
        }
    }

    private void await(List<FutureTask<Boolean>> workers, String verb, long millis) {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        try {
            for (FutureTask<Boolean> worker : workers) {
                worker.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
            }
        } catch (ExecutionException thrown) {
            throw contained(verb, Objects.requireNonNull(thrown.getCause()));
        } catch (TimeoutException | CancellationException | InterruptedException givenUp) {
            StandIn.ofThisThread().leaveBehind();
            if (givenUp instanceof InterruptedException) {
                Thread.currentThread().interrupt();
                throw failure(verb, "it has not answered in time");
            }
            throw failure(verb, givenUp instanceof TimeoutException
                    ? "it has not answered in " + millis / 1000 + " s"
                    : "it is no longer in use");
        } finally {
            workers.forEach(worker -> worker.cancel(false));
        }
    }

    /** Returns whether the call is only made to see if a hang is over. */
    private synchronized boolean admit(String verb) {
        boolean isTrial = calls.size() >= allowedCalls;
        if (isTrial && (System.nanoTime() - triedAt < patience.toNanos() || calls.size() >= MOST_CALLS)) {
            throw failure(verb, "it has yet to answer " + calls.size() + " earlier calls");
        }
        triedAt = System.nanoTime();
        return isTrial;
    }

    private synchronized void hangIsOver() {
        allowedCalls = Math.min(MOST_CALLS, calls.size() + CALLS_A_HANG);
    }

    /** The JDK's parsers throw unchecked exceptions at some replies. */
    private StoreException contained(String verb, Throwable thrown) {
        return switch (thrown) {
            case StoreException failure -> failure;
            case Error error -> throw error;
            default -> failure(verb, thrown.toString());
        };
    }

    private StoreException failure(String verb, String why) {
        return new StoreException(Kind.UNAVAILABLE, "cannot " + verb + " the archive " + store + ": " + why);
    }

    /** Fails the calls that are under way, and any that follow. */
    @Override
    public void close() {
        closed = true;
        calls.forEach(call -> call.cancel(false));
        store.close();
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
