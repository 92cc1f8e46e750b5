# J43 to J45, and the old command of X2

A model reader of the manual's caveats listed these. None had a script but the last.

| Row | Caveat | Outcome |
|---|---|---|
| J43 | A drill wrote to the real bucket under another name of its server. | **Fixed.** It refuses the same bucket and prefix on any server (`DrillPlacesTest`). A copy elsewhere needs another prefix. A model tester of that fix then pointed a drill at the real archive with `archive set`, which now refuses in a drill (`DrillTest`). |
| J43 | The same for a file server at another mount point, or a bucket's alias | **Fixed where both names can be reached.** A drill writes a probe, and refuses if that appears at the real place (`OtherPlacesTest`, with a folder; no test has a bucket's alias). Where only one name can be reached, a copy and the original give the same answers, so nothing can tell. That loses nothing: a restore refuses a drill's era until `--era` is given, and a drill cannot purge. |
| J43 | A rehearsal without `--drill`, out of production's reach, is a real restore. | A limit: whoever holds the authority owns the cluster. It takes `--accept-loss`, and the command cannot tell a cluster that it cannot reach from one that is lost. |
| J44 | A member holds back an order for up to ten minutes. | A limit: a current member can cost time. The order is one that its signer asked for, and [a later one voids it](d10-late-order-ends-a-hold.md). [The erasure under a hold](j44-held-erasure-after-the-release.md) is fixed. |
| J45 | A `--consume` key can reset its tenant's other positions. Keys outlive their provisioner. `--expires` goes by each node's clock. | Each is what the manual of `66bfdd3c` promises, and none crosses a tenant. A node with a slow clock honours an expired key for that much longer, and `status` names it from a minute on. Nodes exchange no times, and a revocation needs no clock. |
| X2 | The command of `dd38d47e` cannot revoke while a newer kind of key exists. | **Fixed in plain use.** `stream erase` now revokes the key that it made for itself, and a revoked key has the old encoding (`RuleCommandsTest`). That costs one more order. **Open** while a key that an operator made with `--consume`, `--erase` or `--expires` is unrevoked (an expected failure there), and no node can mend that: the old command's request for the list has the same bytes as that of `66bfdd3c`, which is promised those keys. Leaving expired ones out was rejected, since the list is paged by count and compared between nodes whose clocks differ. |
