package dev.hawser.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.message.Message;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.sim.world.Machine;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** What replicas will sign for receipts and exports. */
class ProofFaultsTest {
    private static Set<Integer> signers(Stage s, Machine at) {
        CompletableFuture<Checkpoint> checkpoint = at.boot().engine().checkpoint(0, 0);
        s.until("there is a checkpoint", checkpoint::isDone);
        return checkpoint.join().seals().stream().map(Seal::node).collect(Collectors.toSet());
    }

    @Test
    void everyHealthyMemberSealsACheckpoint() {
        Stage.play(s -> assertEquals(Set.copyOf(Stage.ids(s.a, s.b, s.c, s.d, s.e)), signers(s, s.b)));
    }

    @Test
    void aMajorityIsEnoughIfHealthyMembersWithholdTheirSeals() {
        Stage.play(s -> {
            s.dam(Message.AskAttest.class, s.d, s.e);
            assertEquals(Set.copyOf(Stage.ids(s.a, s.b, s.c)), signers(s, s.b));
        });
    }
}
