# K10: `node address` reported more than it knew

**Found by** reading, in an earlier round. Both are real.

| Case | Fix | Test, in `NodeAddressTest` |
|---|---|---|
| Above 32 nodes, reports come by roll call, so a node that still ran at its old address seemed to have arrived. The check that its shards can spare it was skipped. | The node itself is called at the new address. | `aReportThatCameByRollCallIsNoArrival` |
| It exited with 0 and `"recorded": false` while the directory waited for other members. | It prints the same, and exits with 1. | `allMoveAtOnceAndOneComesLate`, which had expected 0 |

**Cost.** A script that moves all nodes must go on after exit 1, and check only its last run.
