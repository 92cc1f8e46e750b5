# N1: shards stayed down though every event was on a running node

- **Found by.** A model tester, whose part was outages and the operator's commands. The simulator found the third case, once its operator used the commands' own decisions.
- **How it showed.** `status` blamed the network or named the wrong nodes, and the recovery said that there was nothing to do.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Two nodes that had been added lost their disks | They could not reach their bundles' pin, so they stayed at the genesis, and outvoted the node that had the directory. They also had no replicas to report as empty. | A node's mark says that it is behind its pin, and such a mark yields to any newer one. A member that lacks the order which gave it a shard counts as empty. | `GrowthTest.aGrownClusterIsRecoveredFromItsFirstNode` |
| Most of a move's new members lost their disks in its joint step | Replicas elect by their newest configuration, and reported the committed one. | One that has no leader reports the joint step, with the seats and key floors that it has committed. | `AdviceTest`; planted as `report-hides-a-joint-step` |
| A recovery reached only some founders, and one of those restarted | The election then needs every member, and an emptied one was still in the old history. `status` compared only the histories of intact members. | It compares all, whenever an election needs all. It also sees when the only holder of the chosen log no longer counts. | `sim/run --recover` |

- **What failed.** The first fix mended only the choice of directory. `status` then said "no answer" of nodes that answered.
- **Cost.** None. The first two fixes need this release on the nodes.
