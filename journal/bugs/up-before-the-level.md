# `cluster up` returned before a new cluster had raised its level

- **Found by.** CI, once: `FullDirectoryTest`, which makes a provisioner right after the start.
- **How it showed.** "The order needs level 2, and the cluster is at level 1", with the advice to upgrade every node.
- **Cause.** By reading, `cluster up` waited only for shards to take writes, and the founder's order commits a moment later.
- **Fix.** If a bundle holds that order, it waits up to 10 s for it. The order goes to the newest level in one step.
- **The first fix was incomplete,** as a model's reading showed. It waited only if every bundle held the order, and only the directory's members do.
- **Test.** `ReadinessTest`, which fails with the first fix too.
- **Cost.** None.
