package dev.hawser.protocol.log;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * One tenant's holds, deletion and furthest expiries, as one shard has committed them.
 *
 * @param holdsAreBinding whether every approval that was given before one of the holds is void
 * @param control the index of the newest control entry. No approval from before it can still commit. A release from before
 *     level 5 gives {@link #UNTOLD}.
 */
public record RulesInForce(List<Ruling> rulings, boolean holdsAreBinding, long control) {
    public static final long UNTOLD = 0;

    public List<Hold> holds() {
        return rulings.stream().filter(Hold.class::isInstance).map(Hold.class::cast).toList();
    }

    public boolean isDeleted() {
        return rulings.stream().anyMatch(each -> each instanceof Removal done && done.scope() == Removal.Scope.TENANT);
    }

    public WireWriter write(WireWriter out) {
        return out.list(rulings, Ruling::write).bool(holdsAreBinding).number(control);
    }

    public static RulesInForce read(WireReader in) {
        return new RulesInForce(in.list(Integer.MAX_VALUE, Ruling::read), in.bool(),
                in.hasMore() ? in.number() : UNTOLD);
    }
}
