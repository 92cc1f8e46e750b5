package dev.hawser.client;

import dev.hawser.api.Reply;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Decides which routes to believe. They carry no proof, and can retire any node, so after the first they change only
 * when two nodes give the same ones. The lower of the two versions counts, so neither can inflate it.
 */
final class Witnesses {
    /** So that two honest answers still meet when a liar's comes between them. */
    private static final int REMEMBERED = 3;

    private record Answer(int node, Reply.Routes routes) {}

    private final ArrayDeque<Answer> answers = new ArrayDeque<>();
    private Reply.@Nullable Routes believed;
    private long confirmedVersion = -1;

    /** Returns the routes to use from now on, or null to keep the present ones. */
    Reply.@Nullable Routes hear(int node, Reply.Routes told) {
        answers.removeIf(answer -> answer.node == node);
        long agreed = answers.stream().filter(answer -> same(answer.routes, told))
                .mapToLong(answer -> Math.min(answer.routes.version(), told.version())).max().orElse(-1);
        if (answers.size() == REMEMBERED) {
            answers.removeFirst();
        }
        answers.add(new Answer(node, told));
        if (agreed > confirmedVersion) {
            confirmedVersion = agreed;
            believed = new Reply.Routes(agreed, told.nodes(), told.shards());
        } else if (told.version() > confirmedVersion && nobodyCouldConfirm(node)) {
            believed = told;
        } else {
            return null;
        }
        return believed;
    }

    /** Too few nodes are known for two to agree against a third, or a seed's address has passed to a newer node. */
    private boolean nobodyCouldConfirm(int node) {
        return believed == null || believed.nodes().stream().filter(Reply.NodeRoute::isMember).count() < 3
                || believed.nodes().stream().allMatch(route -> route.id() < node);
    }

    /** Whether two nodes have ever agreed. Until then, all that is known is one seed's word. */
    boolean confirmed() {
        return confirmedVersion >= 0;
    }

    /** Whether the last answer differs from the routes in use. */
    boolean disputed() {
        return believed != null && !same(believed, answers.getLast().routes);
    }

    /** The node that answered last, or 0. */
    int last() {
        return answers.isEmpty() ? 0 : answers.getLast().node;
    }

    private static boolean same(Reply.Routes one, Reply.Routes other) {
        return one.nodes().equals(other.nodes()) && one.shards().equals(other.shards());
    }
}
