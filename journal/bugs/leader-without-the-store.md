# A leader without the store never handed over

- **Found by.** A model tester of the core, as a lead. The simulator then showed it.
- **How it showed.** One node lost its mount. The shards that it led were never archived again, though all other members had the store. So no member trimmed them, and their erasures stayed unknown.
- **Cause.** Only a leader archives, and a node's verdict on itself did not count the store.
- **Fix.** From level 5 a node whose calls fail lists a folder each second, and has its peers do the same (`StoreTrials`). Once most of theirs have passed for 10 s and none of its own, it follows only. Leaders ask it last for a seal.
- **Not chosen.** Going by each node's own trouble. Nodes meet a shared outage at different times, and one that leads nothing meets none, so the shards would pile up there.
- **What went wrong.** At first the new leader asked the old one for its seal, and waited 15 s for each such volume.
- **Tests.** `LeaderWithoutStoreTest`; planted as `leader-without-the-store-stays` and `every-outage-moves-leaders`.
- **Cost.** In an outage, one call to the store a second at each node, and a small message to each peer.

## A node that can list but not write

- **How it showed.** With a mount that had become read-only, or keys without the right to write, the trials passed, and the node kept its shards.
- **Fix.** A trial also writes a byte under `probes/`. A store that is full for all fails the peers' trials too, so nothing moves then.
- **Two traps.** A folder takes a name that exists without writing, so the name changes each minute. And restarted members take an empty store for the wrong bucket, so a trial writes only beside an earlier probe.
- **Tests.** `LeaderWithoutStoreTest.itHandsItsShardsOverUntilItHasTheStoreAgain` and `aTrialWritesNothingToAStoreThatIsEmpty`; planted as `trial-only-lists` and `trial-fills-an-empty-store`.
- **Cost.** While a node has such trouble, each of its peers leaves one object of one byte a minute, which nothing deletes.
