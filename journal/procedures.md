# Procedures that failed when they were followed

**Problem.** Each command had tests, but the manual's sequences mostly ran with every node up. Following them with one down found these.

| Failure | Cause | Chosen | Not chosen |
|---|---|---|---|
| `keys enrol` after `keys recover` | The node had never heard of the new admin key, and could not until it was enrolled. | The authority signs each step, with the successions that the node slept through. | Enrolment with no credential: a node cannot check the key certificate of an authority that it does not know. Keeping the old admin key: it is the stolen one. |
| A restored copy took no orders | Rotation dropped the old secret, and recovery the old admin key. | Each goes to a profile of its own first. | Keeping them in the authority file: its length tells an interrupted rotation, and a restore needs the key and root too. |
| `node drain` hung | The directory picks successors without knowing who is down, and that choice is part of the log's format. | The command places the shards first, in the same order, with the same code. | A new kind of order, which would need a level. |
| `degraded` after an enrolment, or after add, drain and remove in a cluster of three | An alarm outlived its cause, and four members counted as better than three. | The link withdraws the alarm. The finding compares failures borne. | |

The archive's procedures, and giving nodes more names, passed as written when they were first tested with a node down. In a cluster of mixed releases each new
feature worked or named the upgrade, except that an earlier leader called a position's deletion a bad cursor. The client now says why.

**In a small container.** One run, three nodes, each under a real quota of one CPU. The limit of 512 MiB was shown to the JVM and the launcher but not
enforced, so peaks were read from `VmHWM`: 158 to 179 MiB. It rolled from the last release, back and forward again, raised the level, replaced a node and
recovered from a theft with a node down. All 21 appends made along the way were read back. There was no other load.

The start-up cache is not made below 1,792 MiB. That figure is a cautious guess from the rehearsal's 1 GiB heap, and was not measured.

## With the limits enforced, and a load

A model followed the manual, having read nothing else. Five nodes and 64 shards ran on one four-core virtual machine. Each node, and the command, had a
cgroup of one CPU and 512 MiB. The earlier release's Java client appended about 100 events of 2 KB a second throughout, and read each back by its token. One run:

| Step | Took |
|---|---|
| A rolling upgrade from the last release; back; forward again | 27 s; 17 s; 21 s |
| `cluster upgrade`, and a rotation of the authority | 17 s |
| The earlier release, started after that | It refused, as the manual says |
| A lost machine: `node remove`, `node add`, `shards rebalance` | 28 s |
| A stolen key: `keys revoke`, `keys enrol` | 14 s |
| A stolen authority, used to add an admin, a key and a node: `keys recover`; again with `--after` | 16 s; 50 s |
| An import of 500 MB, and then an emptied disk | 14 s; healthy within 25 s |

All 70,175 acknowledged events were there once, at their versions. No call failed or took over 2 s. Four cgroups reached their limit, with the page cache, and
nothing was killed. The nodes' own peaks were 292 to 303 MiB. The thief's profiles were refused afterwards.

| Found | Cost | Now |
|---|---|---|
| The last release's first command was still making its start-up cache after two minutes. | 3 min | Already mended; that release ran with `HAWSER_NO_CACHE`. |
| The manual had no steps for going back. | A guess | It has. |
| Both builds have one version, so `status` did not show who was upgraded. | | It names the nodes that know only a lower level. |
| `keys recover` showed a monitor and a provisioner as "for all tenants", with no labels. | | It shows each credential's access and label. |
| The steps to add a node left out its settings and the archive's credentials. | | They have both. |

## Before release 0.2.0

One run of each, on a shared machine.

| Tried | Result |
|---|---|
| Five nodes that 0.1.0 had filled with 31,893 events, rotated and moved, upgraded by the manual | Every event read back alike, and a token, a cursor, a position, a receipt and an export held. The steps lacked `cluster upgrade`, and now have it. |
| The same from `48d06e0`, rolling | The same |
| Both releases' examples, unchanged, on Java 17 with the new client | They compiled and printed what their READMEs show. |
| Both commands of the README at `7212fd06`, in a new clone with an empty Maven cache, on two cores | The demo took 86 s with its build, and the tests 42 minutes. None of 1,894 failed; 13 were skipped, and named the missing program. |
| The same at `030aceb9`, with no Maven, curl, wget, Python, Node.js, gcc, jq, Perl or git on the `PATH` | The demo took 96 s. `PassTest` hung: its request ended a retired key's connection before the notice that it waited for had left. With that test mended (`fb9021d9`), `node`, `cli`, `lab` and `dist` passed too; `sim` was not run this way. |
| 148 variants of an inventory, a `node.conf`, a profile and an import, as people and other programs save them | One was misread: a data folder's name with a no-break space made a new, empty folder. It is now refused. |
| Rereading every caveat and setting | A `failure-timeout` over about 20 s let a node that was cut off honour a key after `credential revoke` had returned. The manual warned of it. Refusing the value would stop a node whose settings an earlier release took, so it counts as 15 s. |
