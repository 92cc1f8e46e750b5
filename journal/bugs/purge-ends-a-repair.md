# A purge made a loss in the store permanent

- **Found by.** A model, by reading; shown in the simulator.
- **How it showed.** The store lost a table of a trimmed volume, which a node would have made again at the next read. A purge came first, and those events never read again.
  Likewise a silent node had the only copy of a lost object, and could not write it back.
- **Cause.** `begun` ends every repair through its sweep, and nothing looked for repairs that were due.
- **Fix.** Before `begun`, the purge reads each table that no earlier purge has reached. While a node is silent, it also requires that those volumes' objects are listed.
- **Tests.** `DamageAfterPurgeTest`; planted as `purge-ends-a-repair`.
- **What a model tester broke.** A table that was lost together with an object of its volume could not be made again, and stopped every purge. Such a table is now passed over, and `--give-up-lost-tables` gives up any other, unless the shard has a hold (`butItDoesIfThatCannotBeMadeOrIsGivenUp`).
  At first `--drop-lost-history` did that. A put-back asks for that option, so the tester lost a held tenant's table by it.
- **Cost.** A purge reads the new part of the index once. Such a table stops that shard's purge until it is back.
- **Left.** Beside a silent node it does not read the bodies, so it misses one that is spoilt and still listed. That node keeps its log, and its alarm. Until a shard's first purge at level 5, a forged mark turns the check off.
