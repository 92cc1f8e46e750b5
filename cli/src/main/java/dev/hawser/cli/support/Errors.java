package dev.hawser.cli.support;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hawser.client.HawserException;
import dev.hawser.client.VersionConflictException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Turns whatever ended a command into one line on standard error and an exit code. */
public final class Errors {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Problem(String code, String error, @Nullable Long currentVersion,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Conflict> conflicts) {
        static Problem of(String code, String error, Throwable thrown) {
            if (!(thrown instanceof VersionConflictException conflict)) {
                return new Problem(code, error, null, List.of());
            }
            return new Problem(code, error, conflict.conflicts().isEmpty() ? conflict.currentVersion() : null,
                    conflict.conflicts().stream().map(head -> new Conflict(head.name(), head.version())).toList());
        }
    }

    record Conflict(String stream, long currentVersion) {}

    private Errors() {}

    public static int report(Throwable thrown, Terminal terminal, boolean json) {
        if (thrown instanceof Terminal.OutputClosed || thrown.getCause() instanceof Terminal.OutputClosed) {
            return CliException.FAILED;
        }
        CliException problem = explain(thrown);
        terminal.flushQuietly();
        String message = Objects.requireNonNullElse(problem.getMessage(), "");
        terminal.note(json
                ? Json.write(Problem.of(problem.code(), message, thrown))
                : "hawser: " + Terminal.printable(message));
        if (System.getenv("HAWSER_DEBUG") != null) {
            thrown.printStackTrace(terminal.err());
        }
        return problem.exitCode();
    }

    private static CliException explain(Throwable thrown) {
        Throwable cause = thrown.getCause();
        return switch (thrown) {
            case CliException known -> known;
            case HawserException refused -> CliException.of(refused.code(), String.valueOf(refused.getMessage()));
            case CompletionException _,ExecutionException _ when cause != null -> explain(cause);
            case UncheckedIOException _ when cause != null -> explain(cause);
            case NoSuchFileException file ->
                CliException.failed(firstMissing(Path.of(file.getFile())) + " does not exist");
            case AccessDeniedException file -> CliException.failed("no permission to use " + file.getFile());
            case FileAlreadyExistsException file -> CliException.failed(file.getFile() + " already exists");
            case NotDirectoryException file -> CliException.failed(file.getFile() + " is not a folder");
            case SyncFailedException sync -> CliException.diskFailed(String.valueOf(sync.getMessage()));
            case InterruptedException _ -> CliException.failed("interrupted");
            case NullPointerException _,IndexOutOfBoundsException _,ClassCastException _ -> bug(thrown);
            default -> thrown.getMessage() == null ? bug(thrown) : CliException.failed(thrown.getMessage());
        };
    }

    /** For a file that is to be written, it is the folder that is missing. */
    private static Path firstMissing(Path path) {
        Path parent = path.getParent();
        return parent == null || Files.exists(parent) ? path : firstMissing(parent);
    }

    private static CliException bug(Throwable thrown) {
        return CliException.failed("internal error: " + thrown + " (set HAWSER_DEBUG=1 to see where)");
    }
}
