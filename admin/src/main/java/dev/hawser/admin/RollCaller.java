package dev.hawser.admin;

import dev.hawser.client.HawserClient;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.SealChecker;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Makes a {@link RollCall}, and keeps the answers that nodes' keys in force have sealed. */
record RollCaller(HawserClient client, AdminClient calls) {
    private static final Duration PATIENCE = Duration.ofSeconds(4);
    private static final int MANY = 1 << 20;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** By node. The future never fails: whatever goes wrong leaves answers out. */
    CompletableFuture<Map<Integer, RollCall.Answer>> call(Collection<Integer> nodes, String operation, byte[] body,
            DirectoryView known) {
        BitSet wanted = new BitSet();
        nodes.forEach(wanted::set);
        RollCall call = new RollCall(Id128.random(RANDOM), wanted, operation, body);
        // Retirement is for good, so a key that is in force afterwards was in force when it sealed.
        return client.withTimeout(PATIENCE).callAsync(0, RollCall.CALL, call.write(new WireWriter()).toBytes())
                .thenCompose(answers -> new DirectoryPoll(calls).take(known).thenApplyAsync(poll -> poll.confirmed()
                        ? genuine(call, decode(answers), Hash.parse(client.cluster()), poll.view().topology())
                        : Map.<Integer, RollCall.Answer>of()))
                .exceptionally(_ -> Map.of());
    }

    private static List<RollCall.Answer> decode(byte[] answers) {
        return WireReader.whole(answers, in -> in.list(MANY, each -> RollCall.Answer.decode(each.bytes())));
    }

    static Map<Integer, RollCall.Answer> genuine(RollCall call, List<RollCall.Answer> answers, Hash cluster,
            Topology topology) {
        SealChecker checker = new SealChecker(cluster,
                epoch -> epoch < topology.authorities().size() ? topology.authorities().get(epoch).key() : null);
        return answers.parallelStream().filter(answer -> {
            int node = answer.seal().node();
            return topology.hasNode(node) && answer.seal().signer().rank() >= topology.node(node).keyFloor()
                    && checker.verifies(answer.seal(), call.digest(cluster, answer.reply()));
        }).collect(Collectors.toMap(answer -> answer.seal().node(), answer -> answer, (first, _) -> first));
    }
}
