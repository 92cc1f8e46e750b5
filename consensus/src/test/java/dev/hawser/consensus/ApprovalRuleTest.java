package dev.hawser.consensus;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.consensus.AppendRules;
import dev.hawser.consensus.RaftLog;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.trust.Membership;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ApprovalRuleTest {
    private static final SigningKey KEY = SigningKey.generate(new SplittableRandom(1));
    private static final Removal REMOVAL = Removal.ofTenant(new Id128(1, 2), "t", "op");
    private static final long CONTROL = 7;
    private static final long KEY_FLOOR = 2;
    private static final Membership NO_DIRECTORY = (Membership) Proxy
            .newProxyInstance(Membership.class.getClassLoader(), new Class<?>[]{Membership.class}, (_, _, _) -> {
                throw new AssertionError("the rule must not depend on the directory");
            });
    /** Node 4 is a learner. */
    private static final Configuration MEMBERS = new Configuration(0, List.of(1, 2, 3), 1, List.of(1, 2, 4), false,
            IntStream.rangeClosed(1, 4).mapToObj(node -> new Configuration.Member(node, 1, KEY_FLOOR)).toList());

    @Test
    void itTakesAMajorityOfVotersWithKeysInForce() {
        assertTrue(isApproved(CONTROL, 2, KEY_FLOOR));
        assertFalse(isApproved(CONTROL, 1, KEY_FLOOR));
        assertFalse(isApproved(CONTROL, 4, KEY_FLOOR));
        assertFalse(isApproved(CONTROL, 2, KEY_FLOOR - 1));
    }

    @Test
    void approvalsAreVoidAfterTheNextControlEntry() {
        assertFalse(isApproved(CONTROL - 1, 2, KEY_FLOOR));
    }

    /** By the leader, which is node 1, and one other seal. */
    private static boolean isApproved(long control, int node, long rank) {
        Entry entry = new Entry(Hash.ZERO, 0, 1, 10, Hash.ZERO,
                new RulingEntry(REMOVAL, 0, control, List.of(seal(1, KEY_FLOOR), seal(node, rank))));
        return AppendRules.check(new RaftLog.ActiveConfiguration(CONTROL, MEMBERS, null, 1, KEY_FLOOR),
                new LogPosition(1, 9, Hash.ZERO),
                new SealedBatch(List.of(entry), seal(1, KEY_FLOOR)), NO_DIRECTORY) == null;
    }

    private static Seal seal(int node, long rank) {
        return new Seal(KeyCertificate.issue(Hash.ZERO, KEY, node, rank, KEY.publicKey()), new byte[0], 0, List.of());
    }
}
