package dev.hawser.cli.admin;

import dev.hawser.admin.DirectoryView;
import dev.hawser.api.Retirements;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.ClientOptions.Detour;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.files.OwnerOnly;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.transport.Der;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Edits the admin profile. Edits take turns, because one that overwrote another could lose an authority's secret. */
final class ProfileFile {
    private static final int MOST_SEEDS = 16;

    private ProfileFile() {}

    interface Edit {
        Profile apply(Profile profile) throws IOException;
    }

    interface Work<T> {
        T run() throws IOException;
    }

    /** Applies the edit to the file as it is now, and returns the result. */
    static Profile update(Path profile, Edit edit) throws IOException {
        Path file = profile.toRealPath();
        return inTurn(file, () -> {
            Profile edited = edit.apply(Profile.load(file));
            edited.save(file);
            return edited;
        });
    }

    /** Runs the work while no other command edits the file. */
    static synchronized <T> T inTurn(Path file, Work<T> work) throws IOException {
        try (FileChannel turn = OwnerOnly.open(file.resolveSibling("." + file.getFileName() + ".lock"),
                StandardOpenOption.CREATE, StandardOpenOption.WRITE); var _ = turn.lock()) {
            return work.run();
        }
    }

    /** The retirements of the latest confirmed directory, which has every order of this session. */
    private static Retirements retirements(Admin admin, DirectoryView view) {
        admin.calls().refreshQuorum();
        ClusterMap signed = admin.client().provenMap();
        return view.topology().retirements(view.version()).withRoutesVersion(signed == null ? 0 : signed.version());
    }

    /**
     * A profile with no key, whose seeds, roots and retirements are the confirmed directory's. Only the certificate is the
     * session's own: it grants nothing, and nodes take one of any authority.
     */
    static Profile current(Admin admin, DirectoryView view) {
        Topology topology = view.topology();
        return new Profile(admin.profile().cluster(),
                topology.active().stream().map(NodeSpec::client).limit(MOST_SEEDS).toList(),
                topology.authorities().stream().skip(topology.authorityFloor())
                        .map(authority -> Der.certificate(authority.certificate())).toList(),
                admin.profile().certificate(), "", List.of(), retirements(admin, view));
    }

    /** Records the current retirements, so that neither a client nor {@code verify} believes those keys. */
    static void refreshRetirements(Path file, Admin admin, Terminal terminal) {
        Retirements current = retirements(admin, admin.directory());
        try {
            update(file, profile -> profile.withRetirements(current));
        } catch (IOException e) {
            terminal.note("hawser: the change is made, but " + file + " could not be told of it: " + e);
        }
    }

    /**
     * For a profile that knows of more than a recovery has kept of the directory, and would refuse the cluster. Retired keys stay
     * retired. Returns whether it has changed the file.
     */
    static boolean rewind(Path file, DirectoryView kept) throws IOException {
        Retirements known = Profile.load(file).retirements();
        Retirements now = kept.topology().retirements(kept.version());
        boolean ahead = known.version() > now.version() || known.directoryGeneration() > now.directoryGeneration();
        if (ahead) {
            Map<Integer, Long> floors = new TreeMap<>(now.keyFloors());
            known.keyFloors().forEach((node, floor) -> floors.merge(node, floor, Math::max));
            update(file, old -> new Profile(old.cluster(), old.seeds(), old.roots(), old.certificate(), old.key(),
                    old.authorities(),
                    new Retirements(now.version(), Math.max(known.authorityFloor(), now.authorityFloor()),
                            floors, known.authorityKeys(), now.directoryMembers(), now.directoryGeneration(), 0,
                            now.shardSigners())));
        }
        return ahead;
    }

    /** The new addresses first, and then the seeds that have not moved. */
    static List<String> seedsAfter(List<String> seeds, List<Detour> moves) {
        return Stream.concat(moves.stream().map(Detour::to),
                seeds.stream().filter(seed -> moves.stream().noneMatch(move -> seed.equals(move.from())))).distinct()
                .toList();
    }

    static void moveSeeds(Path file, List<Detour> moves, Terminal terminal) {
        editSeeds(file, seeds -> seedsAfter(seeds, moves).stream(), terminal);
    }

    /** Swaps removed nodes among the seeds for current ones, so that the profile outlives the founding nodes. */
    static void refreshSeeds(Path file, Topology topology, Terminal terminal) {
        refreshSeeds(file, topology, Set.of(), terminal);
    }

    /** Also leaves out nodes whose keys were revoked: a client shows its key to a seed before it can know of that. */
    static void refreshSeeds(Path file, Topology topology, Set<Integer> revoked, Terminal terminal) {
        Set<String> dropped = topology.nodes().stream().filter(node -> node.removed() || revoked.contains(node.id()))
                .map(node -> node.spec().client()).collect(Collectors.toSet());
        editSeeds(file, seeds -> Stream.concat(seeds.stream().filter(seed -> !dropped.contains(seed)),
                topology.active().stream().filter(node -> !revoked.contains(node.id())).map(NodeSpec::client)),
                terminal);
    }

    private static void editSeeds(Path file, Function<List<String>, Stream<String>> edit, Terminal terminal) {
        try {
            update(file, profile -> {
                List<String> seeds = edit.apply(profile.seeds()).distinct()
                        .limit(Math.max(MOST_SEEDS, profile.seeds().size())).toList();
                return seeds.isEmpty() ? profile : profile.withSeeds(seeds);
            });
        } catch (IOException e) {
            terminal.note("hawser: the change is made, but the seeds in " + file + " could not be updated: " + e);
        }
    }
}
