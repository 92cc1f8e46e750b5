package dev.hawser.engine.removals;

import dev.hawser.api.EraseOrder;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.RuleBook;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.topology.Era;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Hold;
import dev.hawser.protocol.log.Lapse;
import dev.hawser.protocol.log.PurgeOrders;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.wire.WireReader;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Judges a ruling by one member's directory, clock and committed log. Each method returns null if it has no objection. */
final class Objections {
    private static final Reply.Failure NOT_ORDERED = Reply.Failure.of(ErrorCode.FORBIDDEN,
            "nobody with that right has ordered this");
    private static final Reply.Failure OTHER_TIME = Reply.Failure.of(ErrorCode.BAD_REQUEST,
            "the caller's clock is over " + EraseOrder.VALID_MINUTES + " minutes from this node's");
    private static final Reply.Failure NOT_MEASURED = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "this node has not seen so much time pass");
    /** A mark that is too late keeps events too long. One that is too early is never approved. */
    static final long LATEST_MARK_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private final Directory directory;
    private final Stopwatches stopwatches;
    private final HostedShard shard;
    private final Rulings rulings;
    private final long nowMillis;

    Objections(Loop loop, Stopwatches stopwatches, HostedShard shard) {
        this.stopwatches = stopwatches;
        this.shard = shard;
        directory = loop.directory;
        rulings = loop.store.rulings(shard.id);
        nowMillis = loop.platform.wallMillis();
    }

    Reply.@Nullable Failure to(Ruling ruling, @Nullable EraseOrder order) {
        Tenant tenant = directory.tenant(ruling.tenant());
        String lost = PurgeOrders.lostName(ruling);
        if (directory.level() < Build.FOURTH_LEVEL) {
            return NOT_ORDERED;
        } else if (ruling instanceof TimeMark mark) {
            return isTrue(mark) ? null : OTHER_TIME;
        } else if (ruling instanceof Lapse lapse) {
            return directory.level() >= Build.FIFTH_LEVEL && hasPassed(lapse) ? null : NOT_MEASURED;
        } else if (ruling instanceof PurgeRecord record) {
            return isAdmins(record, order) ? to(record) : NOT_ORDERED;
        } else if (lost != null && (tenant == null || !tenant.id().equals(ruling.tenantId()))) {
            return isAdmins(ruling, order) ? toLossOf(ruling, lost) : NOT_ORDERED;
        } else if (tenant == null || !tenant.id().equals(ruling.tenantId()) || !tenant.shards().contains(shard.id)) {
            return NOT_ORDERED;
        }
        TenantRules rules = directory.rules().of(tenant.name());
        if (ruling instanceof Removal removal) {
            return to(removal, order, tenant, rules);
        }
        Hold hold = (Hold) ruling;
        boolean ordered = hold.held()
                ? rules.holds().stream().anyMatch(held -> held.on(tenant).equals(hold))
                : rules.released().contains(hold.id());
        return ordered ? null : NOT_ORDERED;
    }

    private boolean isAdmins(Ruling ruling, @Nullable EraseOrder order) {
        Credential signer = order == null || directory.level() < Build.FIFTH_LEVEL
                ? null
                : directory.signer(order.name(), PurgeOrders.digest(ruling, order, directory.cluster(), shard.id),
                        order.signature(), nowMillis);
        return signer != null && signer.admin();
    }

    /** A hold on the tenant that took its name may be meant for the lost one's events too. */
    private Reply.@Nullable Failure toLossOf(Ruling ruling, String name) {
        Id128 id = ruling.tenantId();
        if (directory.tenants().stream().anyMatch(tenant -> tenant.id().equals(id))) {
            return NOT_ORDERED;
        } else if (!directory.rules().of(name).holds().isEmpty()) {
            return Reply.Failure.of(ErrorCode.HELD, "there is a hold on tenant " + name);
        }
        return ruling instanceof Removal removal && rulings.stopping(removal) != null
                ? Reply.Failure.of(ErrorCode.HELD, "it had a hold, which only --end-lost-holds ends")
                : null;
    }

    /** Only the admin knows whether it is true. Its signature is of no use in another history, or at another place. */
    private Reply.@Nullable Failure to(PurgeRecord record) {
        boolean isGone = record.stage() == PurgeRecord.Stage.GONE;
        if (record.era() != directory.eras().term() >>> Era.TERM_BITS
                || !record.history().equals(shard.replica.log().committedHistory().id())) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "the shard has been recovered since the purge began");
        } else if (!record.place().equals(directory.archivePlace()) || (isGone && directory.isArchiveMoving())) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "the archive has moved since the purge began");
        }
        return record.swept() > (isGone ? rulings.purgedThrough(PurgeRecord.Stage.BEGUN) : shard.committed())
                ? Reply.Failure.of(ErrorCode.UNAVAILABLE, "this replica has not come so far")
                : null;
    }

    private boolean hasPassed(Lapse lapse) {
        return lapse.millis() <= stopwatches.read(shard, rulings.stopwatch()) && rulings.stopwatch().isAdvancedBy(lapse)
                && lapse.through() <= shard.committed();
    }

    private boolean isTrue(TimeMark mark) {
        return mark.through() <= shard.committed() && mark.timeMillis() >= nowMillis
                && mark.timeMillis() <= nowMillis + LATEST_MARK_MILLIS;
    }

    private Reply.@Nullable Failure to(Removal removal, @Nullable EraseOrder order, Tenant tenant, TenantRules rules) {
        boolean ordered = switch (removal.scope()) {
            case STREAM -> order != null && isSigned(removal, order, tenant);
            case PREFIX -> hasExpired(removal, rules.maxAge(removal.name()));
            case TENANT -> removal.orderedBy().equals(rules.deletedBy());
        };
        if (!ordered) {
            return NOT_ORDERED;
        } else if (order != null && !order.isCurrent(nowMillis)) {
            return OTHER_TIME;
        }
        // A recovery can lose a hold from the directory or from the shard, so it counts in either.
        Hold hold = rules.holds().stream().map(held -> held.on(tenant)).filter(held -> held.stops(removal)).findFirst()
                .orElse(rulings.stopping(removal));
        if (hold != null) {
            return Reply.Failure.of(ErrorCode.HELD, "there is a hold on the streams " + hold.prefix() + "*");
        } else if (order != null
                && directory.rules().releases.wasHeldSince(tenant.name(), removal.name(), order.timeMillis())) {
            return Reply.Failure.of(ErrorCode.HELD,
                    "by the caller's clock, this was asked before a hold on the stream ended; ask again");
        }
        return directory.archive() == null ? Reply.Failure.of(ErrorCode.BAD_REQUEST, RuleBook.NEEDS_ARCHIVE) : null;
    }

    private boolean isSigned(Removal removal, EraseOrder order, Tenant tenant) {
        Hash digest = WireReader.whole(order.digest(directory.cluster().toString(), tenant.name(), removal.name()),
                Hash::read);
        Credential signer = directory.signer(order.name(), digest, order.signature(), nowMillis);
        return signer != null && signer.mayErase(tenant.name()) && signer.name().equals(removal.orderedBy())
                && tenant.shards().shardOf(removal.name()) == shard.id
                && !removal.name().startsWith(Limits.RESERVED_PREFIX);
    }

    private boolean hasExpired(Removal removal, TenantRules.@Nullable MaxAge maxAge) {
        return maxAge != null && !directory.rules().isExpiryPaused() && maxAge.orderedBy().equals(removal.orderedBy())
                && removal.through() <= stopwatches.expiredBy(maxAge.millis(), shard);
    }
}
