package dev.hawser.node;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.BundleMemory;
import dev.hawser.api.Reply;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import dev.hawser.engine.directory.DirectoryStart;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.node.operations.Operations;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.storage.Store;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.nio.file.Files;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A bundle's base and pin outlive its data folder. If no disk has the deltas that lead to them, the node can never follow the
 * directory again. So when an operator accepts that loss, it gives them up for the end of the best copy, and restarts.
 *
 * @param base the index of the base that the node started from, or 0
 */
record FallBack(Node.Parts parts, Directory directory, long base) {
    /** For the reply to leave. */
    private static final long RESTART_MILLIS = 300;

    /** Why the node stops. Its {@link Supervisor} starts it again. */
    static final class RestartException extends RuntimeException {
        private static final long serialVersionUID = 1;

        RestartException(long end) {
            super("a recovery has given up the directory's entries after " + end);
        }
    }

    void register(Operations operations) {
        operations.registerForAdmins(AdminClient.BUNDLE_MEMORY, (_, _) -> new Reply.Result(memory().encode()));
        operations.registerForAuthority(AdminClient.FALL_BACK,
                (_, call) -> {
                    WireReader in = new WireReader(call.body());
                    to(parts, LogPosition.read(in), in.bool() ? OptionalLong.of(0) : OptionalLong.empty());
                    return new Reply.Result(new byte[0]);
                });
    }

    private BundleMemory memory() {
        KnownTrust.Facts facts = parts.trust().facts();
        List<Credential> credentials = directory.credentials();
        BitSet revoked = new BitSet();
        IntStream.range(0, credentials.size()).filter(at -> credentials.get(at).access() == Access.REVOKED)
                .forEach(revoked::set);
        return new BundleMemory(Math.max(base, directory.pinned().index()), facts.authorities().size(),
                facts.authorityFloor(), facts.floors(), credentials.size(), revoked, facts.directoryGeneration());
    }

    /** {@code kept} is how much of its own copy a node keeps that has applied entries which were given up. */
    static void to(Node.Parts parts, LogPosition end, OptionalLong kept) throws IOException {
        parts.trust().fallBackTo(end);
        if (kept.isPresent()) {
            PrivateFiles.replace(parts.config().bundle().directoryGivenUp(), Long.toString(kept.getAsLong()));
        }
        var _ = parts.threads().heartbeats().schedule(() -> parts.died().accept(new RestartException(end.index())),
                RESTART_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** At a start, before anything has read the copy. */
    static void finish(Bundle bundle, Hash cluster, Store store) throws IOException {
        if (Files.exists(bundle.directoryGivenUp())) {
            DirectoryStart.giveUpAfter(Long.parseLong(Files.readString(bundle.directoryGivenUp())), cluster, store);
            PrivateFiles.delete(bundle.directoryBase());
            PrivateFiles.delete(bundle.directoryGivenUp());
        }
    }
}
