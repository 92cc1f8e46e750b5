package dev.hawser.directory.accounts;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Hold;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the authority has ordered about keeping one tenant's events. It never changes.
 *
 * @param deletedBy null unless the tenant has been deleted
 * @param released the ids of holds that have ended. A shard ends a hold only if it is here.
 */
public record TenantRules(String tenant, @Nullable String deletedBy, List<MaxAge> maxAges, List<Held> holds,
        List<Id128> released) {
    /** The retention of the streams with a prefix. */
    public record MaxAge(String prefix, long seconds, String orderedBy) {
        public long millis() {
            return seconds * 1000;
        }
    }

    /** A hold in force. */
    public record Held(Id128 id, String prefix, String orderedBy) {
        public Hold on(Tenant tenant) {
            return new Hold(tenant.id(), tenant.name(), id, prefix, true);
        }
    }

    static TenantRules keepingAll(String tenant) {
        return new TenantRules(tenant, null, List.of(), List.of(), List.of());
    }

    public boolean isDeleted() {
        return deletedBy != null;
    }

    /** The retention of exactly this prefix. */
    public @Nullable MaxAge maxAge(String prefix) {
        return maxAges.stream().filter(each -> each.prefix.equals(prefix)).findAny().orElse(null);
    }

    public WireWriter write(WireWriter out) {
        return out.string(tenant).optional(deletedBy, (by, to) -> to.string(by))
                .list(maxAges, (age, to) -> to.string(age.prefix).number(age.seconds).string(age.orderedBy))
                .list(holds, (hold, to) -> hold.id.write(to).string(hold.prefix).string(hold.orderedBy))
                .list(released, Id128::write);
    }

    public static TenantRules read(WireReader in) {
        return new TenantRules(in.string(), in.optional(WireReader::string),
                in.list(RuleBook.MOST_RULES, from -> new MaxAge(from.string(), from.number(), from.string())),
                in.list(RuleBook.MOST_RULES, from -> new Held(Id128.read(from), from.string(), from.string())),
                in.list(Integer.MAX_VALUE, Id128::read));
    }
}
