# At the first level, a misled member and two restarts stopped a shard (one case is open)

- **Found by.** The simulator: `sim/run --thief --trace 830020204`.
- **How it showed.** Retired keys had made one member commit a long forgery, and two others restarted. The shard elected a leader every 12 s, and committed nothing.
- **Cause.** With two members counting, a term's first entry needs everyone, and the misled one could not hold it. It put only the ends of the others' logs to the majority, and those could not commit without it.
  [Giving up its seat](k3-misled-nodes.md) ends that by standing aside, which this cluster could not do: it had never been upgraded.
- **Fix.** A leader whose followers are stuck gathers proofs of earlier commits, and asks every member to sign. A replica in doubt puts such a position to the majority too, if it differs from a committed entry of its own (`LogAudit`).
- **Not chosen.** Searching the others' logs for the fork, which takes state and many rounds.
- **Test.** `MisledReplicaTest.anEarlierCommitIsTheProof`, with the planted `audit-only-the-ends`.
- **Cost.** None without a forgery.

## Open: no majority knows of a commit since the fork

There is then no rival that can be signed, and at the first level the shard waits for a vouch. It gives no wrong answer. Of 2,100 new thief seeds, 992001034 and 992001288 ended so, both never upgraded.
`atTheFirstLevelAShardWithNoProofAgainstItsMisledMemberNeedsAVouch` shows it as a known bug, and that the vouch mends it.

No code was tried. The replica would have to delete committed entries because others hold uncommitted ones, or stand aside, which 0.1.0 cannot read back.
