# G8: one crash during a purge blocked every later one

- **Found by.** Two model testers, whose parts were erasure and backups.
- **How it showed.** A node died after a sweep and missed the next purge. It never caught up, or never deleted its former replica. With one purge, it led again and failed appends to cold streams.
- **Cause.** It read back under its own newest base, whose heads the second purge had deleted. And it purged itself only once its own base was a swept one.
- **Fix.** [A whole log is read back](d5-lagging-member-deletes-the-last-copy.md) under the offered certificate, or the store's newest. `LocalWipe` follows the newest committed certificate.
- **Tests.** `WipesTest.aNodeThatDiedInOnePurgeAndMissedTheNextWipesItself` and `soDoesOneThatDiedBetweenTheSweepAndItsTrim`; planted as `sweep-needs-an-own-base`.
- **Cost.** While a shard has a removal that is not swept, each member fetches each new base. Cold streams at such a node can still fail until it has read back as far as the sweep.
