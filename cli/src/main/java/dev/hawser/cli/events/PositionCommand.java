package dev.hawser.cli.events;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserClient;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Lag;
import dev.hawser.client.feed.Positions;
import dev.hawser.node.http.PositionEndpoints;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands on a tenant's named positions, which include its groups. */
public abstract class PositionCommand extends HawserCommand {
    @Parameters(index = "0", paramLabel = "TENANT", description = "The tenant that keeps the positions.")
    String tenant = "";

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep trying for each request (default: 10).")
    int timeout = 10;

    abstract void run(Positions positions);

    @Override
    protected final void run() throws IOException {
        try (HawserClient client = connect(Duration.ofSeconds(requireRange("--timeout", timeout, 1, 86_400)))) {
            run(Feeds.of(client).positions(tenant));
        }
    }

    @Command(description = "List a tenant's positions and groups, each with the events that it has not passed.")
    public static final class Listing extends PositionCommand {
        @Override
        void run(Positions positions) {
            List<Positions.Status> all = new ArrayList<>();
            String after = null;
            do {
                Positions.Page page = positions.list(after, Limits.PAGE_EVENTS);
                all.addAll(page.positions());
                after = page.next();
            } while (after != null);
            if (json()) {
                terminal().println(
                        new String(PositionEndpoints.listing(new Positions.Page(all, null)), StandardCharsets.UTF_8));
            } else {
                terminal().printBuffered("LAG\tOLDEST UNREAD\tWORKERS\tNAME");
                all.forEach(status -> terminal().printBuffered(line(status)));
            }
        }

        private static String line(Positions.Status status) {
            Lag lag = status.lag();
            return String.join("\t", lag == null ? "?" : lag.events() + (lag.more() ? "+" : ""),
                    lag == null ? "?" : Objects.toString(lag.oldest(), "-"), String.valueOf(status.workers().size()),
                    Terminal.printable(status.name()));
        }
    }

    @Command(description = "Put a position or a group at the beginning, at the end or at a cursor. Its workers go on from there.")
    public static final class Reset extends PositionCommand {
        @Parameters(index = "1", paramLabel = "NAME", description = "The position's name.")
        String name = "";

        @Option(names = "--start", paramLabel = "WHERE", description = "Its feed's beginning, or its end.")
        @Nullable
        String start;

        @Option(names = "--cursor", paramLabel = "C", description = "A cursor that --json printed.")
        @Nullable
        String cursor;

        @Option(names = "--accept-loss", description = "The cut, wherever a restore lost its place.")
        boolean acceptLoss;

        @Override
        void run(Positions positions) {
            if (Stream.of(start != null, cursor != null, acceptLoss).filter(given -> given).count() != 1) {
                throw CliException.usage("give one of --start beginning, --start end, --cursor and --accept-loss");
            }
            Positions.Saved saved;
            if (start != null) {
                saved = positions.reset(name, ReadCommand.isEnd(start));
            } else if (cursor != null) {
                saved = positions.reset(name, cursor.strip());
            } else {
                saved = positions.acceptLoss(name);
            }
            if (saved == null) {
                throw CliException.of(ErrorCode.BAD_REQUEST, "there is no such position; see `hawser position list`");
            }
            wrote("the position is reset");
            print(saved, "Reset " + Terminal.printable(name) + ".");
        }
    }

    @Command(description = "Delete a position or a group. Its workers stop, and its name is free again.")
    public static final class Delete extends PositionCommand {
        @Parameters(index = "1", paramLabel = "NAME", description = "The position's name.")
        String name = "";

        @Override
        void run(Positions positions) {
            boolean deleted = positions.delete(name);
            wrote("the name is free");
            print(Map.of("deleted", deleted),
                    (deleted ? "Deleted " : "There is no position ") + Terminal.printable(name) + ".");
        }
    }
}
