package dev.hawser.cli.support;

import dev.hawser.api.ErrorCode;
import java.util.Arrays;

/** Ends a command with one line that names the cause and the fix, and with an exit code. */
public final class CliException extends RuntimeException {
    public static final int FAILED = 1;
    public static final int USAGE = 2;
    public static final int UNKNOWN = 3;
    /** The systemd unit does not restart a node that ends with this. */
    public static final int DISK_FAILED = 4;

    private final int exitCode;
    private final String code;

    private CliException(int exitCode, String code, String message) {
        super(message);
        this.exitCode = exitCode;
        this.code = code;
    }

    public static CliException failed(String message) {
        return new CliException(FAILED, "failed", message);
    }

    public static CliException notFound(String message) {
        return new CliException(FAILED, "not_found", message);
    }

    public static CliException diskFailed(String message) {
        return new CliException(DISK_FAILED, "disk_failed", message);
    }

    public static CliException usage(String message) {
        return new CliException(USAGE, "bad_usage", message);
    }

    /** The change may or may not have been made. */
    public static CliException unknown(String message) {
        return of(ErrorCode.OUTCOME_UNKNOWN, message);
    }

    public static CliException of(ErrorCode code, String message) {
        return new CliException(code == ErrorCode.OUTCOME_UNKNOWN ? UNKNOWN : FAILED, code.code(), message);
    }

    /** Whether the same attempt may succeed later. */
    public boolean isPassing() {
        return Arrays.stream(ErrorCode.values()).anyMatch(each -> each.isPassing() && each.code().equals(code));
    }

    public int exitCode() {
        return exitCode;
    }

    public String code() {
        return code;
    }
}
