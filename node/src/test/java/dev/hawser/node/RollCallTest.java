package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.RollCall;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Key;
import dev.hawser.api.Pass;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Passes;
import dev.hawser.directory.Build;
import dev.hawser.directory.placement.TopologyEdit;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ten nodes make two replica sets, so some answers travel more than one link. */
class RollCallTest {
    private static final int NODES = 10;
    private static final Set<Integer> ALL = Set.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
    private static final SecureRandom RANDOM = new SecureRandom();
    private static TestCluster cluster;
    private static Hash id;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = TestCluster.start(folder, NODES, 4);
        id = cluster.founded().genesis().cluster();
        Await.until("all are at the second level", () -> cluster.nodes().stream()
                .allMatch(node -> node.engine().directory().level() == Build.CURRENT.newestLevel()));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static RollCall callFor(String operation) {
        BitSet nodes = new BitSet();
        ALL.forEach(nodes::set);
        return new RollCall(Id128.random(RANDOM), nodes, operation, new byte[0]);
    }

    private static RollCall.Signed signed(RollCall call, long ageMillis) {
        return call.sign(id, Objects.requireNonNull(Key.parse(cluster.admin().key())),
                System.currentTimeMillis() - ageMillis);
    }

    private static Topology topology() {
        return cluster.node(1).engine().directory().topology();
    }

    @Test
    void oneNodeGathersEveryNodesSealedAnswer() {
        awaitFullRoll();
    }

    private static void awaitFullRoll() {
        Await.until("all answer one roll call", () -> {
            RollCall call = callFor(AdminClient.STATUS);
            byte[] gathered = cluster.admin().call(1, RollCall.CALL, signed(call, 0).encode());
            return call.genuine(RollCall.answersIn(gathered), id, topology()).keySet().equals(ALL);
        });
    }

    @Test
    void aNodeThatAnswersNoRollCallIsCalledDirectly() throws IOException {
        Node mute = cluster.node(7);
        mute.engine().rollCalls().answerWith((_, back) -> back.accept(new byte[]{1, 2, 3}));
        try {
            ClusterStatus status = new AdminClient(cluster.admin(), 0).status().join();
            assertEquals(ALL, status.reports().keySet());
        } finally {
            cluster.stopNode(7);
            cluster.startNode(7);
        }
    }

    @Test
    void onlyASealInForceOnThisQuestionCounts() {
        RollCall call = callFor(AdminClient.STATUS);
        Reply reply = new Reply.Result(new byte[]{1});
        Signer second = cluster.node(2).engine().signer();
        RollCall.Answer honest = call.answer(second, reply);
        assertEquals(Set.of(2), call.genuine(List.of(honest), id, topology()).keySet());

        RollCall.Answer replayed = callFor(AdminClient.STATUS).answer(second, reply);
        RollCall.Answer edited = new RollCall.Answer(call.answer(second, new Reply.Result(new byte[]{2})).reply(),
                honest.seal());
        RollCall.Answer forged = call.answer(new Signer(id, second.keyCertificate(), SigningKey.generate(RANDOM)),
                reply);
        assertEquals(Set.of(), call.genuine(List.of(replayed, edited, forged), id, topology()).keySet());

        TopologyEdit retiring = new TopologyEdit(topology(), 99);
        retiring.raiseFloor(2, second.keyCertificate().rank() + 1);
        assertEquals(Set.of(), call.genuine(List.of(honest), id, retiring.result()).keySet());
    }

    @Test
    void aMemberGetsNoAnswerToAQuestionThatItMadeEditedOrKept() {
        RollCall.Signed seen = signed(callFor(AdminClient.VERSION), 0);
        RollCall.Signed old = signed(callFor(AdminClient.STATUS), 2 * RollCall.Signed.GOOD_FOR.toMillis());
        RollCall edited = new RollCall(seen.call().nonce(), seen.call().nodes(), AdminClient.STATUS, new byte[0]);
        BlockingQueue<byte[]> answers = new LinkedBlockingQueue<>();
        for (RollCall.Signed question : List.of(old, signed(old.call(), -Duration.ofHours(1).toMillis()),
                new RollCall.Signed(old.call(), seen.timeMillis(), old.keyName(), old.signature()),
                new RollCall.Signed(edited, seen.timeMillis(), seen.keyName(), seen.signature()),
                edited.sign(id, Passes.newKey(RANDOM), seen.timeMillis()))) {
            cluster.node(3).engine().rollCalls().call(question.encode(), answers::add);
            assertEquals(ErrorCode.BAD_REQUEST, assertThrows(HawserException.class,
                    () -> cluster.admin().call(1, RollCall.CALL, question.encode())).code());
        }
        cluster.node(3).engine().rollCalls().call(new byte[0], answers::add);
        awaitFullRoll();
        assertTrue(answers.isEmpty());
    }

    @Test
    void aQuestionsSignatureIsNoPass() {
        RollCall.Signed seen = signed(callFor(AdminClient.STATUS), 0);
        HawserClient replay = cluster.admin()
                .withKey(new Pass(1, cluster.node(1).keys().rank(), seen.keyName(), 0, seen.signature()).text());
        assertEquals(ErrorCode.UNAUTHENTICATED,
                assertThrows(HawserException.class, () -> replay.call(1, AdminClient.STATUS, new byte[0])).code());
    }

    @Test
    void noRollCallMayChangeAnything() {
        byte[] order = signed(callFor(AdminClient.ORDER), 0).encode();
        assertEquals(ErrorCode.BAD_REQUEST,
                assertThrows(HawserException.class, () -> cluster.admin().call(1, RollCall.CALL, order)).code());
    }
}
