# A drill has an authority that nobody endorses

## The problem

A model tester restored a drill as the manual said, appended an event, and took a receipt. A trust root that production exported afterwards
verified it. [The earlier fix](bugs/k6-drill-counts-in-production.md) had called that unavoidable, since a drill and a restore were the same act, and
an auditor's root must follow a real restore.

## The options

| Option | Verdict |
|---|---|
| Make roots refuse every era that they do not name | Auditors' old roots would stop verifying a restored cluster, and released verifiers would still take a drill. |
| Rotate production's authority after each drill | It works only for roots that are handed out afterwards, and only if nobody forgets. |
| Give the drill another cluster id | Every archived entry is bound to the id, so the drill would not rehearse a restore. |
| Leave out the endorsement | Chosen. Every released verifier refuses such a proof already. |

With `--drill`, the era's authority has zeros for its endorsement. A directory takes that only in the order that begins an era. A client or a
verifier takes it only if its own file names that key, and a drill's files go on naming it after a rotation.

The order now begins the era before it publishes that authority. Anyone who reads a drill's archive can offer its order to production, where the
words of the refusal are stored, and this way old and new builds refuse it in the same words.

## Guards

An operator who forgets `--drill` makes an endorsed cluster, so a restore stops while a majority of the old directory answers. It first tries plain
connections, since the client would retry a dead cluster for its whole timeout. A drill refuses the real archive's location, and a restore
refuses an era that a drill began.

The guard cannot see a cluster that the machine cannot reach. A rehearsal without `--drill` on a separate network is still a real restore.

## What the first attempt missed

Five places began from the cluster's id alone, or required an endorsement: a node's forwarding client, its checks of the receipts and exports that it
makes, the exporter's first check, and `node add`. A drill took appends, but forwarded and proved nothing. `LongDrillTest` now operates one.
