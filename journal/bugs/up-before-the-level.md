# `cluster up` returned before a new cluster had raised its level

- **Found by.** CI, once: `FullDirectoryTest`, which makes a provisioner right after the start.
- **How it showed.** "The order needs level 2, and the cluster is at level 1", with the advice to upgrade every node.
- **Cause.** By reading, `cluster up` waited only for shards to take writes, and the founder's order commits a moment later.
- **Fix.** If the bundles hold that order, it waits up to 10 s for it.
- **Test.** `FullDirectoryTest`, unchanged, which meets the race only by chance.
- **Cost.** One more look at the status.
