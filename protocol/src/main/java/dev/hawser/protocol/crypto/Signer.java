package dev.hawser.protocol.crypto;

import java.util.ArrayList;
import java.util.List;

/** A node's key in use, with its enrolment. */
public record Signer(Hash cluster, KeyCertificate keyCertificate, SigningKey key) {
    public Seal seal(Hash statement) {
        return seal(List.of(statement)).get(0);
    }

    /** Seals any number of statements with one signature. */
    public List<Seal> seal(List<Hash> statements) {
        List<Hash[]> levels = new ArrayList<>();
        Hash[] level = statements.toArray(Hash[]::new);
        while (level.length > 1) {
            levels.add(level);
            Hash[] parents = new Hash[(level.length + 1) / 2];
            for (int i = 0; i < level.length; i += 2) {
                parents[i / 2] = i + 1 < level.length ? Seal.branch(level[i], level[i + 1]) : level[i];
            }
            level = parents;
        }
        byte[] signature = key.sign(Seal.signedDigest(cluster, keyCertificate, level[0]));
        List<Seal> seals = new ArrayList<>(statements.size());
        for (int leaf = 0; leaf < statements.size(); leaf++) {
            List<Hash> path = new ArrayList<>(levels.size());
            int turns = 0;
            for (int depth = 0; depth < levels.size(); depth++) {
                int at = leaf >>> depth;
                if ((at ^ 1) < levels.get(depth).length) {
                    turns |= (at & 1) << path.size();
                    path.add(levels.get(depth)[at ^ 1]);
                }
            }
            seals.add(new Seal(keyCertificate, signature, turns, path));
        }
        return seals;
    }
}
