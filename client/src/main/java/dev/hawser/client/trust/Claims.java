package dev.hawser.client.trust;

import dev.hawser.protocol.trust.ProofException;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The routes in use, and the witnesses that may know better: those that have proved other routes, and those that were
 * silent when these were taken. Forged routes can remove an honest witness or outnumber its version, so each is judged
 * by what was known when it last had its say. Witnesses are named by address.
 */
final class Claims<R extends SignedRoutes<R>> {
    /** Of the silent witnesses that are not seeds. Each keeps old routes in memory, and a removed node never answers. */
    private static final int MAX_SILENT = 16;

    private record Claim<R>(@Nullable R base, @Nullable R routes, @Nullable Identity by) {}

    private final Map<String, Claim<R>> open = new LinkedHashMap<>();
    private @Nullable R routes;
    /** What all the claims lead to, unless they contradict each other. */
    private @Nullable R newest;
    private @Nullable String dispute;

    @Nullable
    R routes() {
        return routes;
    }

    /** Null unless two proofs cannot both be honest. Nothing shows which side is, and silence does not end it. */
    @Nullable
    String dispute() {
        return dispute;
    }

    Set<String> witnesses() {
        return open.keySet();
    }

    /** What the witness's proof is judged from. */
    @Nullable
    R base(String witness) {
        Claim<R> claim = open.get(witness);
        return claim == null ? routes : claim.base;
    }

    /** Whether the witness must prove its routes before its word counts, on a connection that these cannot refuse. */
    boolean isApart(String witness) {
        return open.containsKey(witness) && (dispute != null || !Objects.equals(base(witness), routes));
    }

    /** Returns whether it proves newer routes than those in use. Throws {@link ProofException} if it does not hold. */
    boolean add(String witness, Identity by, SignedRoutes.Proof<R> proof) {
        Claim<R> earlier = open.get(witness);
        Identity claimant = earlier == null ? null : earlier.by;
        ProofException.require(claimant == null || (by.node() == claimant.node() && by.rank() >= claimant.rank()),
                "another key has spoken at that address");
        R base = base(witness);
        R proved = proof.from(base);
        boolean news = routes == null || proved.version() > routes.version();
        if (news || earlier != null) {
            open.put(witness, new Claim<>(base, proved, by));
            compare();
        }
        return news;
    }

    private void compare() {
        List<Claim<R>> all = new ArrayList<>();
        if (routes != null) {
            all.add(new Claim<>(null, routes, null));
        }
        open.values().stream().filter(claim -> claim.routes != null).forEach(all::add);
        long top = all.stream().mapToLong(this::version).max().orElseThrow();
        // A retired key can re-sign a true head, so another proof of the same one may hold where the first does not.
        for (Claim<R> candidate : all.stream().filter(claim -> version(claim) == top).toList()) {
            try {
                all.forEach(claim -> follow(claim.routes, candidate));
                newest = follow(routes, candidate);
                dispute = null;
                if (newest.equals(routes)) {
                    adopt(List.of(), List.of());
                }
                return;
            } catch (ProofException conflict) {
                dispute = conflict.getMessage();
            }
        }
    }

    private long version(Claim<R> claim) {
        return Objects.requireNonNull(claim.routes).version();
    }

    private R follow(@Nullable R from, Claim<R> later) {
        R to = Objects.requireNonNull(later.routes);
        return from == null || from.equals(later.base) ? to : from.follow(to);
    }

    boolean hasNews() {
        return dispute == null && !Objects.equals(newest, routes);
    }

    /** Takes the newest routes. The {@code silent} had no say in that, and are given one for as long as it takes. */
    void adopt(Collection<String> silent, List<String> seeds) {
        silent.forEach(witness -> open.putIfAbsent(witness, new Claim<>(routes, null, null)));
        open.values().removeIf(claim -> claim.routes != null);
        List<String> others = open.keySet().stream().filter(witness -> !seeds.contains(witness)).toList();
        others.subList(0, Math.max(0, others.size() - MAX_SILENT)).forEach(open::remove);
        routes = newest;
    }

    void replace(R own) {
        open.clear();
        dispute = null;
        routes = own;
        newest = own;
    }
}
