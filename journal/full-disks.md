# A full disk must not stall its shards, or stay full

**Problem.** In [an hour with an archive](an-hour-with-an-archive.md) two of five members filled, a third restarted, and their shards
committed nothing. Two nodes could write nothing at all, and stayed so although the archive had their entries. The simulator reproduced both.

## Two full members and a restart

A restarted member counts once an entry that seats it has committed. That takes three members that count, so it took a full one, which was far behind.
We had suspected `DiskSpace.allowsCommits`, but no count there helps: the full member has no room for what it lacks.

| Option | |
|---|---|
| The full member catches up in its spare room | It did, whenever a third member was away. That spent the room which it needs for votes, and a long backlog never fitted. Now it is sent a backlog of 256 entries at most. |
| A member that counts may stand aside | A new rule for commits, which the model has not checked. |
| **The full member does as if it had restarted** | Chosen. Any member may restart at any time, so safety needs no new argument. The leader then resigns, everyone elects, and the full members [stand aside](standing-aside.md). |

The leader asks for it after a failure timeout, and only while every voter is healthy, since the election needs them all. In the simulator writes resume about
1.6 s after one restart. It needs level 2, and no new message.

## A node that can write nothing

To delete a segment, a node writes a base's heads, a `BASE` record behind all that its log has queued, and what is left of the segment. Three things stopped that.

| Cause | Now |
|---|---|
| Votes and the directory's records had taken all of `reserve`. | A second file, `last-reserve`, is given up only to work that frees space. What it has given up stays closed to the log's other writes. |
| The sweep of old heads waited for any sync, and every new base waited for the sweep. | It waits only for the syncs of bases and drops. |
| Compaction always began at the first segment, of which the directory's records can leave more than there is room for. | After a failure for lack of room it goes on with the next. |

The price is 2 to 16 MiB more of each disk. It must hold a base and any new heads for each shard that shares the first segment to go, so a node with thousands of
shards or millions of streams may still need an operator. That was not tried. So does a shard whose majority can write nothing before its entries are archived, since
the certificate must commit, and one that has a member down besides one that is full and one that has restarted. [All but the last have since been fixed](bugs/k14-full-disks-that-need-an-operator.md).

## On real file systems

Five local nodes with 16 shards, one on an 800 MiB ext4 and one on a 750 MiB tmpfs, were loaded with the archive down until those two were full. A third was killed and
started, and 8 s later 495 of 495 appends succeeded. We then emptied both `reserve` files, filled the disks to the last byte, and restarted one of the two.
When `archive flush` returned, both had freed over 130 MiB, on 6 and 7 MiB of `last-reserve`. Ten seconds later they were 18% and 6% full. That is one run.
