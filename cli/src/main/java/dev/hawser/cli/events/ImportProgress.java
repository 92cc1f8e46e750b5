package dev.hawser.cli.events;

import dev.hawser.cli.support.Terminal;
import dev.hawser.client.Importer;
import dev.hawser.node.http.Lines;
import java.util.concurrent.TimeUnit;

/** Says how far an import is: in place on a screen, and otherwise as a line now and then, for a log. */
final class ImportProgress implements Runnable {
    private static final long SCREEN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long LOG_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Terminal terminal;
    private final Importer importer;
    private final Lines lines;
    private final long fileBytes;
    private final long startedAt = System.nanoTime();
    private long shownAt = startedAt;

    /** {@code fileBytes} is 0 if the size is not known. */
    ImportProgress(Terminal terminal, Importer importer, Lines lines, long fileBytes) {
        this.terminal = terminal;
        this.importer = importer;
        this.lines = lines;
        this.fileBytes = fileBytes;
    }

    @Override
    public void run() {
        long now = System.nanoTime();
        if (now - shownAt < (terminal.isScreen() ? SCREEN_NANOS : LOG_NANOS)) {
            return;
        }
        shownAt = now;
        long stored = importer.written() + importer.skipped();
        // Lines are read ahead of what is stored.
        double share = (double) lines.bytesRead() / fileBytes * stored / lines.number();
        String text = stored + " events stored" + (fileBytes == 0 ? "" : ", about " + (int) (100 * share) + "%") + ", "
                + Math.round(stored * 1e9 / (now - startedAt)) + " a second";
        if (terminal.isScreen()) {
            terminal.progress(text);
        } else {
            terminal.note(text);
        }
    }
}
