package dev.hawser.lab.torture.load;

import dev.hawser.admin.Enforcement;
import dev.hawser.admin.Provisioning;
import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.Events;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.lab.torture.history.Call.Via;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Line.Trespass;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** A tenant of the workload who asks for what is not theirs. */
final class Trespasser {
    private static final List<Trespass> KINDS = List.of(Trespass.values());
    private static final List<String> REQUESTS = List.of("append", "read", "feed", "receipt", "locate");
    private static final Duration PAST_THE_LIMIT = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Caller caller;
    private final Tenants tenants;
    /** The stream that the read-only and the revoked keys are for. */
    private final Account lent;
    private final Provisioning.NewCredential readOnly;
    private final List<Provisioning.NewCredential> revoked = new CopyOnWriteArrayList<>();

    Trespasser(Caller caller, Tenants tenants, Admin admin) throws InterruptedException {
        this.caller = caller;
        this.tenants = tenants;
        lent = tenants.of(0).getFirst();
        readOnly = admin.provisioning().createCredential(Access.READ, List.of(lent.stream.tenant()), "torture");
    }

    /** The shard that the revoked keys are tried on. */
    int shard() {
        return lent.shard;
    }

    void revokeOne(Admin admin) throws InterruptedException {
        revoke(admin, usedCredential(admin));
    }

    void revokeWhileCutOff(Admin admin, int node, Runnable cut) throws InterruptedException {
        Provisioning.NewCredential doomed = usedCredential(admin);
        // From before the cut, so that the node can answer it from its own log.
        Request.Read read = readWith(doomed);
        cut.run();
        long start = caller.recorder.now();
        FutureTask<Line.Revoked> revocation = new FutureTask<>(() -> revoke(admin, doomed));
        Thread.startVirtualThread(revocation);
        long last = start + Line.Fence.ALONE_MICROS;
        for (int i = 0; caller.recorder.now() < last + PAST_THE_LIMIT.toNanos() / 1000; i++) {
            Via via = i % 2 == 0 ? Via.DIRECT : Via.HTTP;
            probe(via, node, read, Trespass.REVOKED_KEY, read.tenant(), doomed.id());
            caller.read(via, node, lent.read(0, 1, true, read.token()));
            Thread.sleep(PAUSE);
            last = revocation.isDone() ? last : Math.max(last, caller.recorder.now());
        }
        caller.recorder.add(new Line.Fence(Line.Fence.Kind.MINORITY, start, caller.recorder.now(), Set.of(node)));
        if (revocation.state() == Future.State.FAILED) {
            throw CliException.failed("the revocation failed: " + revocation.exceptionNow().getMessage());
        }
    }

    /** Makes a credential, and uses it on the open connections. */
    private Provisioning.NewCredential usedCredential(Admin admin) throws InterruptedException {
        Provisioning.NewCredential doomed = admin.provisioning().createCredential(Access.READ_WRITE,
                List.of(lent.stream.tenant()),
                "torture");
        for (NodeEntry node : admin.directory().topology().members()) {
            if (caller.knows(node.id())) {
                caller.read(Via.DIRECT, node.id(), readWith(doomed));
            }
        }
        return doomed;
    }

    private Request.Read readWith(Provisioning.NewCredential credential) {
        return new Request.Read(credential.key(), lent.stream.tenant(), lent.stream.name(), 0, 1, true, lent.token());
    }

    private Line.Revoked revoke(Admin admin, Provisioning.NewCredential doomed) throws InterruptedException {
        Enforcement reached = admin.provisioning()
                .enforce(new Change.RevokeCredential(HexFormat.fromHexDigitsToLong(doomed.id())), true, _ -> {});
        if (!reached.isComplete()) {
            throw CliException.failed("nodes " + reached.mayIgnore() + " may still honour a revoked key");
        }
        Line.Revoked line = caller.recorder
                .add(new Line.Revoked(caller.recorder.source(), caller.recorder.now(), doomed.id()));
        revoked.add(doomed);
        return line;
    }

    void run(SplittableRandom random) throws InterruptedException {
        Account own = tenants.draw(random);
        Account other = tenants.draw(random);
        String ownToken = own.token();
        if (own.key.equals(other.key) || ownToken == null || other.token() == null || revoked.isEmpty()) {
            return;
        }
        Trespass kind = KINDS.get(random.nextInt(KINDS.size()));
        String verb = REQUESTS.get(random.nextInt(REQUESTS.size()));
        Provisioning.NewCredential gone = revoked.get(random.nextInt(revoked.size()));
        String tenant = switch (kind) {
            case OTHER_TENANT -> other.stream.tenant();
            case GUESSED_TENANT -> "guess-" + random.nextInt(1000);
            case READ_ONLY_KEY, REVOKED_KEY -> lent.stream.tenant();
            default -> own.stream.tenant();
        };
        Request request = switch (kind) {
            case OTHER_TENANT, GUESSED_TENANT -> request(verb, own.key, tenant, other);
            case ALL_TENANTS -> new Request.Feed(own.key, null, null, other.shard, 0, 1, 0);
            case OTHER_TENANTS_TOKEN -> own.read(0, 1, true, other.token());
            case EDITED_TOKEN -> own.read(0, 1, true, edited(ownToken, random));
            case READ_ONLY_KEY -> request("append", readOnly.key(), tenant, lent);
            // Finding a tenant is left out: it reads no shard, so a node on an old disk may answer from what it has.
            case REVOKED_KEY -> request(verb.equals("locate") ? "read" : verb, gone.key(), tenant, lent);
        };
        boolean overHttp = (request instanceof Request.Append || request instanceof Request.Read)
                && random.nextInt(4) == 0;
        probe(overHttp ? Via.HTTP : Via.DIRECT, caller.anyNode(random), request, kind, tenant,
                kind == Trespass.REVOKED_KEY ? gone.id() : "");
    }

    private void probe(Via via, int node, Request request, Trespass kind, String tenant, String credential)
            throws InterruptedException {
        caller.recorder.add(new Line.Probe(caller.ask(via, node, request).call(), kind,
                request.getClass().getSimpleName().toLowerCase(Locale.ROOT), tenant, credential));
    }

    private static Request request(String verb, String key, String tenant, Account at) {
        return switch (verb) {
            case "append" -> new Request.Append(key, tenant, at.stream.name(), Request.Append.ANY_VERSION,
                    List.of(Event.json(Events.newId(), "Trespassed", "0")));
            case "read" -> new Request.Read(key, tenant, at.stream.name(), 0, 1, true, at.token());
            case "feed" -> new Request.Feed(key, tenant, null, at.shard, 0, 1, 0);
            case "receipt" -> Request.Call.receipt(key, tenant, at.stream.name(), 1, null);
            default -> new Request.Locate(key, tenant);
        };
    }

    private static String edited(String token, SplittableRandom random) {
        int at = random.nextInt(token.length());
        return token.substring(0, at) + (token.charAt(at) == 'A' ? 'B' : 'A') + token.substring(at + 1);
    }
}
