package dev.hawser.cli.support;

import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What every command shares. A command returns when it is done, and throws {@link CliException} when it is not. */
@Command(usageHelpWidth = 100, sortOptions = false, sortSynopsis = false)
public abstract class HawserCommand implements Callable<Integer> {
    @Option(names = "--profile", paramLabel = "FILE", defaultValue = "${env:HAWSER_PROFILE}", order = 1000, description = "The cluster and credential to use (default: HAWSER_PROFILE).")
    private @Nullable Path profile;

    @Option(names = "--json", order = 1001, description = "Print JSON.")
    private boolean json;

    @Option(names = {"-h", "--help"}, usageHelp = true, order = 1002, description = "Show this help.")
    boolean help;

    private @Nullable Terminal terminal;
    private int exitCode;
    private @Nullable String written;

    protected abstract void run() throws Exception;

    @Override
    public final Integer call() throws Exception {
        try {
            run();
            terminal().flush();
        } catch (Terminal.OutputClosed | Terminal.OutputFailed unprinted) {
            Throwable cause = unprinted.getCause();
            throw written == null
                    ? unprinted
                    : CliException.unknown("the result could not be printed ("
                            + (cause == null ? "its reader has gone" : cause.getMessage()) + "), but " + written);
        }
        return exitCode;
    }

    /** Notes a change to the cluster, after which a failure to print must not pass for a refusal. */
    protected final void wrote(String what) {
        written = what;
    }

    public final void attach(Terminal streams) {
        terminal = streams;
    }

    protected final Terminal terminal() {
        return Objects.requireNonNull(terminal);
    }

    protected final boolean json() {
        return json;
    }

    /** Prints a result: {@code value} as one line of JSON with {@code --json}, and {@code text} without. */
    protected final void print(Object value, String text) {
        terminal().println(json ? Json.write(value) : text);
    }

    /** Prints a line for people; with {@code --json} it prints nothing. */
    protected final void say(String text) {
        if (!json) {
            terminal().println(text);
        }
    }

    /** Makes the command exit with 1 although it has printed its result, as a check that found a fault does. */
    protected final void exitFailed() {
        exitCode = CliException.FAILED;
    }

    public static int requireRange(String flag, int value, int least, int most) {
        return (int) requireRange(flag, (long) value, least, most);
    }

    public static long requireRange(String flag, long value, long least, long most) {
        if (value < least || value > most) {
            String range = value < least && most >= Integer.MAX_VALUE
                    ? least + " or more"
                    : "from " + least + " to " + most;
            throw CliException.usage(flag + " must be " + range + ", not " + value);
        }
        return value;
    }

    /** A client for the profile's cluster, whose calls each give up after {@code timeout}. */
    protected final HawserClient connect(Duration timeout) throws IOException {
        return HawserClient.connect(Profile.load(profilePath()),
                ClientOptions.defaults().withThreads(1).withTimeout(timeout));
    }

    protected final boolean hasProfile() {
        return profile != null && !profile.toString().isEmpty();
    }

    protected final Path profilePath() {
        if (!hasProfile()) {
            throw CliException.usage("no profile: pass --profile FILE or set HAWSER_PROFILE;"
                    + " 'hawser cluster up --dir D' writes one to D/admin.profile");
        }
        return Objects.requireNonNull(profile);
    }
}
