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
