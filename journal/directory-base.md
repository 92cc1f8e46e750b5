# The directory starts from a base

**Problem.** Every start applied the directory's whole log, and checked each signature again: over a millisecond for each order since the founding.

## Choices

Only the chosen options were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What proves a base | It is in the bundle. The node made it, or a majority of the directory's members gave its digest to `node add`. | A certificate in the log | To a node that is short of its pin, retired keys can certify anything. The bundle is already what a node believes. The price: a new node takes the state on the word of that majority, and checks no old order's signature. |
| When | At the same entries everywhere, 256 times in each doubling of the log | By time | Majorities must have the same bytes, and a base grows with the log. |
| The older deltas | Fetched in the background, and kept | Trimmed, and relayed from the archive | `verify --data`, a peer that is far behind and a first `archive set` all need them from the genesis. This way no archive is needed. |

We first used a base with any data folder. Reading the manual showed that a cluster whose folders were all put back from older copies would then start from a history
that no member has. Now a folder must be empty, or go on from the base.

## Measured

Five nodes on 8 cores, with 4,096 shards, 40,000 tenants and 9,888 more that each had an order of their own, at `96d75ce9`. The base was 4.8 MiB.

| Until the node is ready | From the base | From the genesis |
|---|---|---|
| A restart, three runs | 3.7 to 4.9 s | 13.7 to 17.0 s |
| An emptied node, one run | 4.7 s | 19.9 s |

## Growth

We summed the deltas in a local cluster's archive, which are what each node keeps, and took a node's live heap from `jcmd GC.class_histogram`. One run each, at or just before `4889fd06`.

| Nodes | After | Deltas, bytes | Base | Heap |
|---|---|---|---|---|
| 5 | 20,000 signups over HTTP | 42,871,915 | 4,190,397 | 24,974,736 |
| 5 | 20,000 credentials | 16,444,085 | 3,465,127 | 14,857,920 |
| 10 | 5 rotations of all keys | 122,913 | | |
| 10 | 10 rotations of one | 68,970 | | |
| 10 | 100 moves | 102,179 | | |

[The manual](../docs/operating/sizing.md#the-directory-over-the-years) scales those to under a gigabyte in seven years, which is what such a node writes in four minutes. So we did not trim it.
The heap is the nearer limit, and trimming the log would not lower that: it is the state, with each order's outcome for `audit`.

## Left

The directory's log is not trimmed. Every node keeps all its deltas, and reads them once in the background after each start. A new member of the directory copies its whole log.

## Outcomes leave the heap

A histogram showed that outcomes were only about a quarter of a signup's heap. Each signup also makes two entries, and each entry had a position, a note's
description and their boxed keys. Outcomes, grants, positions and those descriptions are now encoded in direct memory (`Outcomes`, `WordRows`).
We did not move them to the disk: the state machine asks for an outcome on the loop, and may use no file.

One node with a heap of 512 MiB took 400,000 single signups through the Java client, in one run:

| Signups | 5,000 | 150,000 | 275,000 | 400,000 |
|---|---|---|---|---|
| Live heap, MB | 77 | 159 | 220 | 287 |

That is 530 bytes each, where it was 1,250. The node then restarted and served 300,000 appends. Being alone it had no base, so that start took 115 s, and the run does not
show what writing a base of 84 MB costs. The base is now measured first and built in one array of its size, where doubling and a copy took up to three times that.
A test holds its bytes to those of the earlier code. What is left is the accounts, and about 200 bytes of boxed numbers in `StoredDeltas` and the store's catalog.
