# Procedures that failed when they were followed

**Problem.** Each command had tests, but the manual's sequences mostly ran with every node up. Following them with one down found these.

| Failure | Cause | Chosen | Not chosen |
|---|---|---|---|
| `keys enrol` after `keys recover` | The node had never heard of the new admin key, and could not until it was enrolled. | The authority signs each step, with the successions that the node slept through. | Enrolment with no credential: a node cannot check the key certificate of an authority that it does not know. Keeping the old admin key: it is the stolen one. |
| A restored copy took no orders | Rotation dropped the old secret, and recovery the old admin key. | Each goes to a profile of its own first. | Keeping them in the authority file: its length tells an interrupted rotation, and a restore needs the key and root too. |
| `node drain` hung | The directory picks successors without knowing who is down, and that choice is part of the log's format. | The command places the shards first, in the same order, with the same code. | A new kind of order, which would need a level. |
| `degraded` after an enrolment, or after add, drain and remove in a cluster of three | An alarm outlived its cause, and four members counted as better than three. | The link withdraws the alarm. The finding compares failures borne. | |

**In a small container.** One run, three nodes, each under a real quota of one CPU. The limit of 512 MiB was shown to the JVM and the launcher but not
enforced, so peaks were read from `VmHWM`: 158 to 179 MiB. It rolled from the last release, back and forward again, raised the level, replaced a node and
recovered from a theft with a node down. All 21 appends made along the way were read back. There was no other load.

The start-up cache is not made below 1,792 MiB. That figure is a cautious guess from the rehearsal's 1 GiB heap, and was not measured.
