package dev.hawser.cli.support;

import dev.hawser.storage.disk.SystemError;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A command's three streams. Results go to standard output; progress and errors go to standard error. */
public final class Terminal {
    /** The reader of standard output has gone, as {@code head} does. The command ends without a message. */
    public static final class OutputClosed extends RuntimeException {
    }

    /** Standard output takes no more, as on a full disk. */
    static final class OutputFailed extends UncheckedIOException {
        OutputFailed(IOException cause) {
            super(cause);
        }
    }

    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final String CLEAR_LINE = "\r\033[K";

    private final InputStream in;
    private final OutputStream out;
    private final PrintStream err;
    private final boolean screen;
    private final boolean ofProcess;
    private boolean progressShown;
    private long progressShownAt;

    /** {@code ofProcess} says that these are the process's own streams. */
    public Terminal(InputStream in, OutputStream out, OutputStream err, boolean ofProcess) {
        this.in = in;
        this.out = out;
        this.err = new PrintStream(err, true, StandardCharsets.UTF_8);
        this.ofProcess = ofProcess;
        screen = ofProcess && errorsGoToScreen();
    }

    /** Java cannot tell where standard error alone goes, so the launcher says. */
    private static boolean errorsGoToScreen() {
        return Boolean.getBoolean("hawser.screen");
    }

    /** Makes users' text safe to show: control characters cannot start a new line or drive the terminal. */
    public static String printable(String text) {
        StringBuilder safe = new StringBuilder();
        int copied = 0;
        for (int i = 0; i < text.length(); i++) {
            if (Character.isISOControl(text.charAt(i))) {
                safe.append(text, copied, i).append("\\u%04x".formatted((int) text.charAt(i)));
                copied = i + 1;
            }
        }
        return copied == 0 ? text : safe.append(text, copied, text.length()).toString();
    }

    /** Whether {@link #progress} shows anything. */
    public boolean isScreen() {
        return screen;
    }

    /** A path as it can be pasted into a shell. */
    public static String shellWord(Path path) {
        String text = path.toString();
        return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }

    /** Refuses if the process was started without standard input, which only the launcher can tell. */
    public InputStream in() {
        if (ofProcess && Boolean.getBoolean("hawser.input-closed")) {
            throw CliException.usage("standard input is closed; pipe the input in, or redirect it from a file");
        }
        return in;
    }

    /** Standard output, buffered until {@link #flush()} or the command's end. */
    public OutputStream out() {
        return out;
    }

    /** The pipe or socket that standard output leads into, or null. */
    public @Nullable OutputPipe pipe() throws IOException {
        return ofProcess ? OutputPipe.ofProcess() : null;
    }

    /** Runs the task when the process ends, as on Ctrl-C or SIGTERM, if the command is a process of its own. */
    public void onExit(Runnable task) {
        if (ofProcess) {
            Runtime.getRuntime().addShutdownHook(new Thread(task));
        }
    }

    public PrintStream err() {
        return err;
    }

    /** Prints a line at once. */
    public void println(String line) {
        printBuffered(line);
        flush();
    }

    /** Prints one of many lines. */
    public void printBuffered(String line) {
        write(ByteBuffer.wrap((line + "\n").getBytes(StandardCharsets.UTF_8)));
    }

    public synchronized void write(ByteBuffer bytes) {
        clearProgress();
        try {
            out.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
        } catch (IOException e) {
            throw closed(e);
        }
    }

    public synchronized void flush() {
        clearProgress();
        try {
            out.flush();
        } catch (IOException e) {
            throw closed(e);
        }
    }

    /** Lets what was printed come before the error that ends a command. */
    synchronized void flushQuietly() {
        try {
            out.flush();
        } catch (IOException alreadyFailing) {
            // The error that is about to be reported matters more.
        }
    }

    /** Prints a line on standard error. */
    public synchronized void note(String line) {
        clearProgress();
        err.println(line);
    }

    /** Shows how far long work has come, on a line that the next output replaces. Only a terminal shows it. */
    public synchronized void progress(String line) {
        long now = System.nanoTime();
        if (screen && (!progressShown || now - progressShownAt >= PROGRESS_INTERVAL_NANOS)) {
            // Line wrapping is off meanwhile, because a wrapped line cannot be replaced.
            err.print(CLEAR_LINE + "\033[?7l" + printable(line) + "\033[?7h");
            err.flush();
            progressShown = true;
            progressShownAt = now;
        }
    }

    private void clearProgress() {
        if (progressShown) {
            err.print(CLEAR_LINE);
            err.flush();
            progressShown = false;
        }
    }

    private static RuntimeException closed(IOException problem) {
        return SystemError.BROKEN_PIPE.caused(problem) ? new OutputClosed() : new OutputFailed(problem);
    }
}
