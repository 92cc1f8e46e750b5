# Growing a shard retires the nodes' keys

## The problem

A model tester copied the bundle of a one-node cluster, grew it to three, and started the copy alone. It served a stale read as fresh to a caller
with the current `ca.pem`. [No rule in a node](bugs/l2-old-copy-elects-itself.md) can prevent that, since the copy is exactly the cluster that once
was. The same holds for [two old bundles and a member that missed a growth to five](bugs/two-old-disks-and-a-laggard.md). Only the caller can know better.

## The decision

An order that gives a shard a larger majority also gives new keys to every node. Current trust files and profiles
then refuse every bundle from before.

| Question | Answer |
|---|---|
| Rotate before the move, or after? | In the same order. After it, an interrupted command or `--no-wait` would leave the old keys. Before it, a bundle could have the new key and not know of the growth. |
| Every added copy? | Only a larger majority. From two to three or four to five, the old majority is a majority of the new members too, and so many old disks are outside the promise. |
| Only the earlier members? | That was the first rule. A model tester then backed up one node after four had been added, grew the cluster, and started that backup beside the bundle that `node add` had written for a newcomer. The newcomer's certificate was in force, and it forwarded calls to the backup: a stale read, and an append acknowledged by one disk. A newcomer that was down during the growth does the same. |
| A node is down | The growth is refused until it is started or removed. Its key would stay in force, and it could answer for two old bundles. Revoking it unasked would turn a reboot into a visit with `keys enrol`. |

## What stays

A caller with files from before the growth still accepts the old bundle, as it does any retired key. A cluster that an earlier release's command grew
needs one `keys rotate --all`. `GrowthTest` has both forms.
