package dev.hawser.admin;

import dev.hawser.api.Key;
import dev.hawser.client.HawserClient;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Makes a {@link RollCall}, and keeps the answers that nodes' keys in force have sealed. */
record RollCaller(HawserClient client, AdminClient calls) {
    private static final Duration PATIENCE = Duration.ofSeconds(4);
    private static final SecureRandom RANDOM = new SecureRandom();

    /** By node. The future never fails: whatever goes wrong leaves answers out. */
    CompletableFuture<Map<Integer, RollCall.Answer>> call(Collection<Integer> nodes, String operation, byte[] body,
            DirectoryView known) {
        Key key = Key.parse(client.key());
        if (key == null) {
            return CompletableFuture.completedFuture(Map.of());
        }
        Hash cluster = Hash.parse(client.cluster());
        BitSet wanted = new BitSet();
        nodes.forEach(wanted::set);
        RollCall call = new RollCall(Id128.random(RANDOM), wanted, operation, body);
        byte[] question = call.sign(cluster, key, System.currentTimeMillis()).encode();
        // Retirement is for good, so a key that is in force afterwards was in force when it sealed.
        return client.withTimeout(PATIENCE).callAsync(0, RollCall.CALL, question)
                .thenCompose(answers -> new DirectoryPoll(calls).take(known).thenApplyAsync(poll -> poll.confirmed()
                        ? call.genuine(RollCall.answersIn(answers), cluster, poll.view().topology())
                        : Map.<Integer, RollCall.Answer>of()))
                .exceptionally(_ -> Map.of());
    }
}
