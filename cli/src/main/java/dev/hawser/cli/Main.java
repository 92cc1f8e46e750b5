package dev.hawser.cli;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Errors;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.StandardOutput;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Build;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code hawser} command. */
public final class Main {
    /** Held, because a logger that is collected forgets its level. */
    private static final Logger NETTY_LOG = Logger.getLogger("io.netty");

    private Main() {}

    public static void main(String[] args) {
        if (!commandFirst(List.of(args)).stream().limit(2).toList().equals(List.of("node", "run"))) {
            // A command reports its own failures, in one line. A node's standard error is its log.
            NETTY_LOG.setLevel(Level.OFF);
        }
        HeadStart.of(args.length > 0 ? args[0] : "");
        OutputStream out = new BufferedOutputStream(new StandardOutput(), 1 << 16);
        Terminal terminal = new Terminal(System.in, out, System.err, true);
        try {
            System.exit(run(terminal, Arguments.exact(args)));
        } catch (IOException | CliException e) {
            System.exit(Errors.report(e, terminal, List.of(args).contains("--json")));
        }
    }

    /** Runs one command in this process, and returns its exit code. */
    public static int run(InputStream in, OutputStream out, OutputStream err, String... args) {
        return run(new Terminal(in, out, err, false), args);
    }

    private static int run(Terminal terminal, String[] typed) {
        List<String> args = commandFirst(List.of(typed));
        boolean json = args.contains("--json");
        CommandLine root = tree(terminal, args)
                .setOut(new PrintWriter(terminal.out(), false, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(terminal.err(), true, StandardCharsets.UTF_8))
                .setExpandAtFiles(false) // A tenant or stream may be named "@something".
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((problem, _) -> Errors.report(badUsage(problem), terminal, json))
                .setExecutionExceptionHandler((problem, _, _) -> Errors.report(problem, terminal, json));
        int exitCode = root.execute(args.toArray(String[]::new));
        root.getOut().flush();
        return exitCode;
    }

    /** People also put the common options, or the word "help", before the command. */
    private static List<String> commandFirst(List<String> args) {
        int start = 0;
        while (start < args.size() && args.get(start).matches("(?s)help|--json|--profile(=.*)?")) {
            start += args.get(start).equals("--profile") ? 2 : 1;
        }
        if (start == 0 || start > args.size()) {
            return args;
        }
        List<String> rest = new ArrayList<>(args.subList(start, args.size()));
        int words = Commands.all().stream().map(Commands.Route::words)
                .filter(route -> Collections.indexOfSubList(rest, route) == 0).mapToInt(List::size).max()
                .orElse(rest.size());
        rest.addAll(words, args.getFirst().equals("help") ? List.of("--help") : args.subList(0, start));
        return rest;
    }

    /** Builds only the command that is asked for, if there is one: reflecting over all of them slows every start. */
    private static CommandLine tree(Terminal terminal, List<String> args) {
        List<Commands.Route> routes = Commands.all();
        List<Commands.Route> named = routes.stream()
                .filter(route -> Collections.indexOfSubList(args, route.words()) == 0).toList();
        CommandLine root = group("hawser", "A sharded, replicated event log that believes nothing it cannot prove.");
        root.getCommandSpec().addOption(OptionSpec.builder("--version").versionHelp(true)
                .description("Print the version.").build())
                .version("hawser "
                        + Build.CURRENT.version())
                .usageMessage().footer("%nExit codes: 0 done, 1 refused or failed, 2 bad usage, 3 outcome unknown.");
        for (Commands.Route route : named.isEmpty() ? routes : named) {
            List<String> words = route.words();
            CommandLine parent = root;
            if (words.size() == 2) {
                String noun = words.getFirst();
                if (!root.getSubcommands().containsKey(noun)) {
                    root.addSubcommand(noun, group(noun, Commands.NOUNS.getOrDefault(noun, "")));
                }
                parent = Objects.requireNonNull(root.getSubcommands().get(noun));
            }
            CommandLine leaf = new CommandLine(route.command());
            leaf.<HawserCommand>getCommand().attach(terminal);
            parent.addSubcommand(words.getLast(), leaf);
        }
        return root;
    }

    private static CommandLine group(String name, String description) {
        CommandSpec spec = CommandSpec.create().name(name)
                .addOption(OptionSpec.builder("-h", "--help").usageHelp(true).description("Show this help.").build());
        spec.usageMessage().description(description).width(100);
        return new CommandLine(spec);
    }

    private static CliException badUsage(ParameterException problem) {
        CommandLine command = problem.getCommandLine();
        String message = Objects.requireNonNullElse(problem.getMessage(), "bad usage");
        message = message.replaceFirst("('-?\\d+') is not (an int|a long)$", "$1 is too large")
                .replaceFirst("is not (an int|a long)$", "is not a whole number")
                .replaceFirst("positional parameter at index \\d+ \\((\\w+)\\)", "$1")
                .replaceFirst("^Unmatched argument(s?) (at|from) index \\d+", "Unexpected argument$1");
        // picocli ranks by shared pairs of letters, and would offer "credential" for "reed".
        List<String> alike = problem instanceof UnmatchedArgumentException unmatched
                ? unmatched.getSuggestions().stream()
                        .filter(word -> unmatched.getUnmatched().getFirst().startsWith(word.substring(0, 1))).toList()
                : List.of();
        if (!alike.isEmpty()) {
            message += "; did you mean " + alike.getFirst() + "?";
        } else if (!command.getSubcommands().isEmpty()) {
            message += "; the commands are " + String.join(", ", command.getSubcommands().keySet());
        }
        return CliException.usage(message + " (see '" + command.getCommandSpec().qualifiedName() + " --help')");
    }
}
