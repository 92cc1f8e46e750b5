package dev.hawser.sim.hostile;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Passes;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.accounts.RuleBook;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Hold;
import dev.hawser.protocol.log.Lapse;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.Stopwatch;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.sim.checks.GoneIsGone;
import dev.hawser.sim.faults.Operator;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads a few tenants' streams while it erases them, expires them, holds them and deletes their tenants. Clocks go
 * wrong, and leaders ask their members to approve what nobody ordered.
 */
public final class Remover {
    private static final List<String> PREFIXES = List.of("", "a", "a1", "b");
    private static final long PATIENCE = 120 * SECOND;

    private static final class Account {
        final String tenant;
        final String writer;
        String eraser;
        final List<Request.Append> sent = new ArrayList<>();
        @Nullable
        String token;

        Account(String tenant, String writer, String eraser) {
            this.tenant = tenant;
            this.writer = writer;
            this.eraser = eraser;
        }
    }

    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final List<Account> accounts = new ArrayList<>();
    private final List<Machine> unreliableClocks;
    private int tenants;
    private int events;
    private boolean running;

    public Remover(World world, Operator operator) {
        this.world = world;
        this.operator = operator;
        dice = world.dice;
        unreliableClocks = dice.shuffled(world.machines()).subList(0, (world.shape.replicas() - 1) / 2);
    }

    public void start() {
        running = true;
        addTenant();
        addTenant();
        act();
    }

    public void stop() {
        running = false;
        unreliableClocks.forEach(machine -> machine.setClockError(0));
    }

    private void addTenant() {
        String name = "mortal-" + ++tenants;
        operator.createTenant(name, dice.nextInt(world.shape.shards()) + 1,
                writer -> operator.issueEraser(name, eraser -> accounts.add(new Account(name, writer, eraser))));
    }

    private void act() {
        if (!running) {
            return;
        }
        world.scheduler.after(dice.spread(MILLI, 200 * MILLI), this::act);
        if (accounts.isEmpty()) {
            return;
        }
        Account account = dice.pick(accounts);
        String stream = dice.pick(List.of("a1-", "a2-", "b-")) + dice.nextInt(4);
        switch (dice.nextInt(16)) {
            case 0, 1 -> erase(account, stream);
            case 2, 3 -> changeRules(account);
            case 4 -> askFalsely(account, stream);
            case 5 -> unreliableClocks.stream().filter(_ -> dice.oneIn(3))
                    .forEach(machine -> machine
                            .setClockError(dice.among(-86_400, -60, -3, 0, 0, 3, 60, 86_400) * 1000L));
            case 6, 7, 8, 9 -> read(account, stream);
            default -> append(account, stream);
        }
    }

    private Tenant tenant(Account account) {
        return Objects.requireNonNull(world.history.directory().tenant(account.tenant));
    }

    private void append(Account account, String stream) {
        Request.Append append = !account.sent.isEmpty() && dice.oneIn(4)
                ? dice.pick(account.sent)
                : new Request.Append(account.writer, account.tenant, stream, Request.Append.ANY_VERSION,
                        List.of(Event.binary(GoneIsGone.marker(++events), "",
                                GoneIsGone.marker(events).repeat(dice.nextInt(30)).getBytes(StandardCharsets.UTF_8))));
        account.sent.add(append);
        send(account, append);
    }

    /** Appends race it. */
    private void erase(Account account, String stream) {
        String key = dice.oneIn(5) ? dice.pick(List.of(account.writer, dice.pick(accounts).eraser)) : account.eraser;
        send(account, signed(key, account, stream));
        for (int left = dice.among(0, 8); left > 0; left--) {
            world.scheduler.after(dice.spread(MILLI, 100 * MILLI), () -> append(account, stream));
        }
    }

    private Request.Erase signed(String key, Account account, String stream) {
        return Passes.sign(new Request.Erase(key, account.tenant, stream), world.cluster().toString(),
                world.trueMillis());
    }

    private void read(Account account, String stream) {
        send(account, dice.oneIn(3)
                ? new Request.Feed(account.writer, account.tenant, dice.oneIn(3) ? stream : null,
                        tenant(account).shards().shardOf(stream), 0, dice.among(3, 100), 0)
                : new Request.Read(account.writer, account.tenant, stream, dice.among(0, 0, 1, 3), dice.among(2, 100),
                        dice.oneIn(3), dice.oneIn(2) ? account.token : null));
    }

    private void send(Account account, Request request) {
        int shard = Objects.requireNonNull(world.history.shardOf(request));
        List<Boot> able = world.network.running().stream()
                .filter(boot -> request instanceof Request.Write
                        ? boot.leads(shard)
                        : boot.engine().replica(shard) != null)
                .toList();
        if (!able.isEmpty()) {
            world.call(dice.pick(able), request, reply -> {
                if (reply instanceof Reply.Appended appended) {
                    account.token = appended.token();
                } else if (reply instanceof Reply.Erased erased) {
                    account.token = erased.token();
                }
            });
        }
    }

    private void changeRules(Account account) {
        String tenant = account.tenant;
        List<TenantRules.Held> holds = world.history.directory().rules().of(tenant).holds();
        if (!holds.isEmpty() && dice.oneIn(2)) {
            operator.order(new Change.ReleaseHold(tenant, dice.pick(holds).id()));
            return;
        }
        switch (dice.nextInt(12)) {
            case 0 -> {
                operator.order(new Change.DeleteTenant(tenant));
                addTenant();
            }
            case 1 -> {
                operator.revokeCredential(account.eraser);
                operator.issueEraser(tenant, key -> world.scheduler.after(SECOND, () -> account.eraser = key));
            }
            case 2, 3 -> operator.order(new Change.ClearRetention(tenant, dice.pick(PREFIXES)));
            case 4, 5, 6 -> operator.order(new Change.PlaceHold(tenant, Id128.random(dice), dice.pick(PREFIXES)));
            default -> operator.order(new Change.SetRetention(tenant, dice.pick(PREFIXES), dice.among(1, 2, 4, 30)));
        }
    }

    /** The checks see any approval that this earns. */
    private void askFalsely(Account account, String stream) {
        Tenant tenant = tenant(account);
        int shard = tenant.shards().shardOf(stream);
        TenantRules rules = world.history.directory().rules().of(tenant.name());
        long last = world.history.log(shard).size();
        Request.Erase erase = dice.oneIn(2)
                ? signed(account.writer, account, stream)
                : signed(account.eraser, account, "other");
        List<Ruling> lies = new ArrayList<>(List.of(
                Removal.ofStream(tenant.id(), tenant.name(), stream,
                        HexFormat.of().toHexDigits(Objects.requireNonNull(BearerKey.parse(erase.key())).hash().high())),
                Removal.ofTenant(tenant.id(), tenant.name(), "authority 0"),
                new TimeMark(last, world.trueMillis() - 60_000), new TimeMark(last + 1000, world.trueMillis() + 1000)));
        rules.holds().forEach(held -> lies.add(held.on(tenant).released()));
        rules.maxAges().forEach(
                age -> lies.add(Removal.ofPrefix(tenant.id(), tenant.name(), age.prefix(), last, age.orderedBy())));
        for (Boot leader : world.network.running()) {
            Replica replica = leader.engine().replica(shard);
            if (replica != null && replica.leads()) {
                Stopwatch watch = leader.store().rulings(shard).stopwatch();
                Ruling lie = dice.oneIn(4)
                        ? dice.pick(List.of(new Lapse(watch.times().lastIndex(), last, watch.millis() + 60_000),
                                new Lapse(watch.times().lastIndex(), last + 1000, watch.millis()),
                                new Lapse(last + 1000, last, watch.millis())))
                        : dice.pick(lies);
                byte[] frame = new Forger(world).frame(new Message.ApprovalRequest(shard, replica.term(),
                        replica.log().committedControlIndex(), lie, erase.order()));
                Peer from = new Peer(leader.node(), leader.machine.signer().keyCertificate().rank());
                world.network.running().stream()
                        .filter(boot -> boot.node() != from.node() && boot.engine().replica(shard) != null)
                        .forEach(member -> world.network.deliver(from, member, frame));
            }
        }
    }

    /** A restore may have lost a hold, so nothing may expire until the operator says so. */
    public void resumeAfterRestore() {
        RuleBook rules = world.history.directory().rules();
        if (!rules.isExpiryPaused() && rules.all().stream().anyMatch(each -> !each.maxAges().isEmpty())) {
            throw new Violation("only what is ordered is removed", "expiry goes on after a restore");
        }
        operator.order(new Change.ResumeExpiry());
    }

    /** A sound cluster must carry out all that the directory has. Every stream is then read. */
    public void requireCarriedOut() {
        if (!world.scheduler.runUntil(operator::isIdle, PATIENCE)) {
            throw new Violation("progress", "an order is not recorded");
        }
        for (Account account : accounts) {
            for (int shard : tenant(account).shards().shards()) {
                for (long waited = 0; !isCarriedOut(tenant(account), shard); waited += SECOND) {
                    if (waited > PATIENCE) {
                        throw new Violation("progress", "shard " + shard + " does not carry out "
                                + world.history.directory().rules().of(account.tenant));
                    }
                    world.scheduler.run(SECOND);
                }
            }
            account.sent.stream().map(Request.Append::stream).distinct().forEach(stream -> read(account, stream));
        }
        world.scheduler.run(SECOND);
    }

    private boolean isCarriedOut(Tenant tenant, int shard) {
        Rulings rulings = world.network.running().stream().filter(boot -> boot.leads(shard))
                .map(boot -> boot.store().rulings(shard)).findFirst().orElse(Rulings.NONE);
        TenantRules rules = world.history.directory().rules().of(tenant.name());
        Set<Ruling> holds = rulings.of(tenant.id()).stream().map(Rulings.Standing::ruling)
                .filter(Hold.class::isInstance).collect(Collectors.toSet());
        long lastEvent = world.history.log(shard).stream().filter(fact -> fact.entry.body() instanceof EventsBody)
                .mapToLong(fact -> fact.entry.index()).max().orElse(0);
        return holds.equals(rules.holds().stream().map(held -> held.on(tenant)).collect(Collectors.toSet()))
                && rules.isDeleted() == rulings.isDeleted(tenant.id())
                && rules.maxAges().stream()
                        .map(age -> Removal.ofPrefix(tenant.id(), tenant.name(), age.prefix(), lastEvent, ""))
                        .allMatch(expiry -> lastEvent == 0 || rulings.reflects(expiry)
                                || rulings.stopping(expiry) != null);
    }
}
