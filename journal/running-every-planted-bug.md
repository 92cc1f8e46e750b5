# Every planted bug, and more seeds for every script

**Problem.** `sim/plant` tried every check in turn, which takes minutes for each bug that only a script catches. So the whole set was not being run.
Each patch now names its check. The set took about 50 minutes on seven busy cores.

| Run | Commit | Result |
|---|---|---|
| 172 planted bugs | `ef562b7d` | 169 caught, and three after the changes below |
| The four planted since | up to `08e42049` | Caught |
| Every script with 30 seeds in place of 3 | `08e42049` | 368 passed |
| New seeds: 3,200 plain, 1,200 with clients, 1,600 with a thief, 1,200 with an archive, 400 hostile | `3e52f3a5`, from 931110000 | Passed |
| A quarter as many again | `08e42049`, from 931510000 | Passed |

A first, partial run had three more survivors. Two got a script, and one had named the wrong check. Of the later three, two were new and their scripts never reached the rule.
The third, a confirmation that counts in a later round, passed 300 seeds with clients, which used to catch it. It now names a script.
Two bugs in the client's trust show first as an `IllegalStateException`, and not as a named check.

## What more seeds showed

Four scripts failed, each by its own fault. None of their assertions was removed.

| Script | Cause |
|---|---|
| A replica that lost its seat is vouched for | A twin's late ack told the leader that all was well, and the script dropped for ever the acks that correct that. |
| Disks that filled during an outage | It waited for the log's last entry to be trimmed. That was a certificate, which needs no volume. |
| A minority of witnesses | Two false findings arrived before any true one, and were then most of the witnesses. That costs one hand-over, and is as designed. |
| An older commit does not recover a member that stood aside | That member won the election itself. Such seeds are skipped. |

## A later rule hides an earlier one

The run on `079feca7` had survivors again. No rule was shown to be needless, so no patch was deleted.

| Bug | Why its check passed | What catches it now |
|---|---|---|
| `aside-vouch-past-the-fence` | At level 4 a member that stood aside also votes as an empty disk. | The same script at level 3, where the bug loses an event |
| `revive-old-members` | `DirectoryBar` refuses the old members' pre-votes first. | A late request for a binding vote |
| `copy-all-backlogs-at-once` | The patch left the turns and the later overdraft in place, and those get 24 backlogs through. | The same script: the patch now plants a plain ration. The old patch is `backlogs-take-turns-too-late`, with a script of its own. |
| `recovery-waits-for-an-event` | A leader also cuts a volume if the store lists one past its own. | A quiet shard whose recovery lost nothing archived |
| `stray-cursor-goes-to-the-cut` | 100 seeds did not show it. `LineageTest` states the rule, but `sim/plant` runs only the simulator's tests. | A reader of a recovery that is itself lost |
| `full-skips-past-the-read-back` | The full member guards its own log, and the script damaged only what it held. | A script for what it skips |
| `away-member-releases-a-move` | Members that leave now keep their logs until those are read back. | A new script |
| `waiting-leader-forgets-doubt` | The retry was not proposed again even with the bug. By reading, the proposer now keeps its table through a silence. | The same script, which now also asserts the rule itself. We showed no wrong answer without the rule, nor that none is possible, so it stays. |
| `move-needs-prompt-acks` | The script slowed every link. In a trace of a variant, another member then took over as the leader, and at the start of its term all had acked everything. | A script that slows only the links to the new members |

**The check that failed with no bug planted.** Hostile seed 32 sent a block with five entries of a past term, and a true one of another shard. The node refused five and heeded one, as it should.
But `Snapshot` had reached that shard's row through the node's held blocks, and filed it under the directory's replica. So two replicas seemed to change. The same fault could hide a change, by filing two rows
under one replica. The node's own parts now come last, and count as no replica. A bug that makes those refused entries count as heard still fails that seed.

**A limit that was met.** Eight unprovable backlogs, each of three fifths of a ration, stall with no bug planted. Twenty of a quarter each, which is the documented limit, got through. Each was one seed.
