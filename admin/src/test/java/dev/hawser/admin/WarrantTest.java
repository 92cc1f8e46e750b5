package dev.hawser.admin;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.pki.Authority;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WarrantTest {
    private static final Hash CLUSTER = new Hash(1, 2, 3, 4);
    private static final byte[] BODY = {7};
    private static final Id128 CHALLENGE = new Id128(5, 6);

    private final Authority first = Authority.create();
    private final Authority second = first.next();
    private final Authority third = second.next();
    private final List<AuthorityKey> published = List.of(
            AuthorityKey.first(first.signingKey().publicKey(), new byte[0]),
            succession(first, second), succession(second, third));

    @Test
    void aNodeTakesTheNewestAuthoritysWordHoweverManyItSleptThrough() {
        Warrant warrant = Warrant
                .decode(Warrant.sign(CLUSTER, published, third, 3, CHALLENGE, "next-keys", BODY).encode());
        published.forEach(known -> assertTrue(warrant.holds(CLUSTER, 3, known)));
    }

    @Test
    void itHoldsForOneStepAtOneNodeOfOneCluster() {
        Warrant warrant = Warrant.sign(CLUSTER, published, third, 3, CHALLENGE, "next-keys", BODY);
        AuthorityKey known = published.getFirst();
        assertFalse(warrant.holds(CLUSTER, 4, known));
        assertFalse(warrant.holds(Hash.ZERO, 3, known));
        assertFalse(
                new Warrant(warrant.successions(), CHALLENGE, "install-keys", BODY, warrant.signature()).holds(CLUSTER,
                        3, known));
        assertFalse(new Warrant(warrant.successions(), CHALLENGE, "next-keys", new byte[0], warrant.signature()).holds(
                CLUSTER, 3,
                known));
        assertFalse(
                Warrant.sign(CLUSTER, published, third, 3, CHALLENGE, AdminClient.TENANT_STATES, BODY).holds(CLUSTER, 3,
                        known));
    }

    @Test
    void anEarlierAuthorityOrAStrangersSuccessorIsRefused() {
        assertFalse(Warrant.sign(CLUSTER, published, first, 3, CHALLENGE, "next-keys", BODY).holds(CLUSTER, 3,
                published.get(1)));
        Authority stranger = Authority.create();
        Authority heir = stranger.next();
        assertFalse(Warrant
                .sign(CLUSTER, List.of(published.getFirst(), succession(stranger, heir)), heir, 3, CHALLENGE,
                        "next-keys", BODY)
                .holds(CLUSTER, 3, published.getFirst()));
    }

    @Test
    void itEndsWithItsChallengeAndCannotBeGivenAnother() {
        AtomicLong now = new AtomicLong();
        Challenges challenges = new Challenges(now::get);
        Warrant warrant = Warrant.sign(CLUSTER, published, third, 3, challenges.fresh(), AdminClient.STATUS, BODY);
        now.set(TimeUnit.SECONDS.toNanos(59));
        Id128 later = challenges.fresh();
        assertTrue(challenges.isOpen(warrant.challenge()));
        assertFalse(new Challenges(now::get).isOpen(warrant.challenge()), "after a restart");
        now.set(TimeUnit.SECONDS.toNanos(60));
        assertFalse(challenges.isOpen(warrant.challenge()));
        assertTrue(challenges.isOpen(later));
        assertFalse(new Warrant(warrant.successions(), later, AdminClient.STATUS, BODY, warrant.signature())
                .holds(CLUSTER, 3, published.getFirst()));
    }

    private static AuthorityKey succession(Authority earlier, Authority later) {
        return AuthorityKey.next(CLUSTER, earlier.signingKey(), later.epoch(), later.signingKey().publicKey(),
                new byte[0],
                new byte[0]);
    }
}
