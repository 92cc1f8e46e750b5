package dev.hawser.admin;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Key;
import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SealChecker;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One question for many nodes, which the operator gives to one of them.
 *
 * @param nonce new each time, so that no earlier answer will do
 * @param nodes those that are to answer
 */
public record RollCall(Id128 nonce, BitSet nodes, String operation, byte[] body) {
    public static final String CALL = "roll-call";
    /** They change nothing, and the nodes that carry the answers learn nothing of a tenant. */
    public static final Set<String> OPERATIONS = Set.of(AdminClient.STATUS, AdminClient.VERSION, AdminClient.MARK,
            AdminClient.KEY_IN_USE, Clocks.CALL);

    /**
     * A roll call as it travels. Every node sees it, so its signature is good for nothing else, and not for long.
     *
     * @param keyName the {@link Key#name()} of the credential that asks
     */
    public record Signed(RollCall call, long timeMillis, byte[] keyName, byte[] signature) {
        /** A node whose clock differs by more does not answer, and is called directly. */
        public static final Duration GOOD_FOR = Duration.ofMinutes(1);

        /** The credential that asks. Null unless it is in force, and signed this at about this time. */
        public @Nullable Credential asker(Directory directory, long nowMillis) {
            if (timeMillis < nowMillis - GOOD_FOR.toMillis() || timeMillis > nowMillis + GOOD_FOR.toMillis()) {
                return null;
            }
            return directory.signer(keyName, call.question(directory.cluster(), timeMillis, keyName),
                    signature, nowMillis);
        }

        public byte[] encode() {
            return call.write(new WireWriter()).number(timeMillis).raw(keyName).raw(signature).toBytes();
        }

        public static Signed decode(byte[] bytes) {
            return WireReader.whole(bytes, in -> new Signed(read(in), in.number(), in.raw(Key.NAME_BYTES),
                    in.raw(SigningKey.SIGNATURE_BYTES)));
        }
    }

    /** A node's result or refusal, and its seal on that and the question. */
    public record Answer(byte[] reply, Seal seal) {
        public byte[] encode() {
            WireWriter out = new WireWriter().bytes(reply);
            seal.write(out);
            return out.toBytes();
        }

        public static Answer decode(byte[] bytes) {
            return WireReader.whole(bytes, in -> new Answer(in.bytes(), Seal.read(in)));
        }

        /** Throws the refusal, if it is one. */
        byte[] result() {
            return WireReader.whole(reply, in -> {
                if (in.bool()) {
                    return in.bytes();
                }
                throw Calls.failure(in.choice(List.of(ErrorCode.values())), in.string());
            });
        }
    }

    public Signed sign(Hash cluster, Key key, long timeMillis) {
        byte[] name = key.name();
        return new Signed(this, timeMillis, name,
                SigningKey.fromSeed(key.seed()).sign(question(cluster, timeMillis, name)));
    }

    private Hash question(Hash cluster, long timeMillis, byte[] keyName) {
        return Sha256.of(write(cluster.write(Domain.ROLL_QUESTION.begin())).number(timeMillis).raw(keyName));
    }

    public Answer answer(Signer signer, Reply reply) {
        byte[] encoded = (reply instanceof Reply.Failure refusal
                ? new WireWriter().bool(false).u8(refusal.code().ordinal()).string(refusal.message())
                : new WireWriter().bool(true).bytes(((Reply.Result) reply).body())).toBytes();
        return new Answer(encoded, signer.seal(digest(signer.cluster(), encoded)));
    }

    /** From the reply of the node that gathered them. */
    public static List<Answer> answersIn(byte[] gathered) {
        return WireReader.whole(gathered, in -> in.list(1 << 20, each -> Answer.decode(each.bytes())));
    }

    /** By node, the answers to this question that a key in force has sealed. */
    public Map<Integer, Answer> genuine(List<Answer> answers, Hash cluster, Topology topology) {
        SealChecker checker = new SealChecker(cluster,
                epoch -> epoch < topology.authorities().size() ? topology.authorities().get(epoch).key() : null);
        return answers.parallelStream().filter(answer -> {
            int node = answer.seal.node();
            return topology.hasNode(node) && answer.seal.signer().rank() >= topology.node(node).keyFloor()
                    && checker.verifies(answer.seal, digest(cluster, answer.reply));
        }).collect(Collectors.toMap(answer -> answer.seal.node(), answer -> answer, (first, _) -> first));
    }

    private Hash digest(Hash cluster, byte[] reply) {
        return Sha256
                .of(nonce.write(cluster.write(Domain.ROLL_CALL.begin())).string(operation).bytes(body).bytes(reply));
    }

    private WireWriter write(WireWriter out) {
        return nonce.write(out).bytes(nodes.toByteArray()).string(operation).bytes(body);
    }

    private static RollCall read(WireReader in) {
        RollCall call = new RollCall(Id128.read(in), BitSet.valueOf(in.bytes()), in.string(), in.bytes());
        WireReader.require(OPERATIONS.contains(call.operation), "no roll call may ask that");
        return call;
    }
}
