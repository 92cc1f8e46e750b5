package dev.hawser.cli.events;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserException;
import dev.hawser.client.VersionConflictException;
import dev.hawser.client.feed.Positions;
import org.jspecify.annotations.Nullable;

/** The position that one {@code read} moves on, for as long as no other reader has. */
final class PositionSaver {
    private final Positions positions;
    private final String name;
    private Positions.Saved saved;

    PositionSaver(Positions positions, String name) {
        this.positions = positions;
        this.name = name;
        saved = positions.load(name);
    }

    @Nullable
    String cursor() {
        return saved.cursor();
    }

    void save(String cursor) {
        try {
            saved = positions.save(name, cursor, saved.version());
        } catch (VersionConflictException conflict) {
            throw HawserException.of(new Reply.Failure(ErrorCode.VERSION_CONFLICT,
                    "another reader has saved this position since this one began, so this one stops and leaves it there",
                    0, conflict.currentVersion()));
        } catch (HawserException refusal) {
            throw refusal.code() != ErrorCode.FORBIDDEN
                    ? refusal
                    : CliException.of(ErrorCode.FORBIDDEN, "the position was not saved, because this credential may"
                            + " only read; use one that may write, or keep the --cursor yourself");
        }
    }
}
