# N6: the rotation and removal with frames in flight (open)

A model developer ran `frames-in-flight` with smaller constants, on four cores of a crowded machine, at 500 appends a second. The full size was not run. No run broke a rule other than progress.

| Nodes, shards, records held | Seed | Delay | Rotation | Removal |
|---|---|---|---|---|
| 6, 256, 6,600 | 51001 | 6.6 s | 227 calls failed, and [the client lost a shard for good](ended-append-is-sent-again.md) | refused |
| The same, with that fix | 51001 | 8 s | not reached: too few records were held, and 788 calls failed | not reached |
| 5, 128, 2,750, with that fix | 51002 | 2.6 s | no failed call; the longest stall was 1.1 s | refused |

- **Six nodes do not fit the scenario's ring** of five zones, so some leaders have no fast majority. Most failures there were appends that heard from no majority in 10 s. They were not traced further.
- **The removal was refused,** which was new since `66bfdd3c`, and [is fixed](removal-beside-members-that-trail.md).

With that fix, five nodes ran on three cores that other work shared:

| Shards, appends a second | Seed | Records held, delay | Outcome |
|---|---|---|---|
| 128, 500 | 51002 | 2,053, 8 s | Too few records were held, and 3 calls failed. Commits over the quick links took 600 ms, so the cores were full. |
| 16, 60 | 51003 | about 900; 1.6 and 0.7 s | Passed. The longest stall was 3.3 s. |
| 16, 60 | 51004 | 5,800 to 7,100; 5 s | Passed. The longest stall was 1.4 s, and the rotation took 27 s. |

## Fifteen nodes on eight cores

These had 512 shards and 300 appends a second, at `226b2b0a`, beside the project's CI on the other cores. The delay was always taken to its limit of 8 s, which held 32,000 to 43,000 records.
Each removal was ordered after about 12 s.

| Seed | Longest stall | Outcome |
|---|---|---|
| 51005 | 4.2 s | **One append of a batch was unknown,** 3 s after the nodes took their new keys. |
| 51006 | 4.9 s | **33 stalls lasted for over 2 s after the links had healed** from the removal. |
| 51007 | 3.6 s | Passed |

- **The batch.** Its first append came back as a duplicate and its second as a version conflict, so an earlier attempt had run and its answer was lost. What follows a conflict is then rightly unknown, since a lost attempt
  may still run. Why that answer was lost is not traced. No node logged an election. The key's retirement fits the time.
- **The stalls.** The removed leader's two neighbours lose their quick majorities, and call themselves slow. By the logs they still won its shards, 1.1 and 1.8 s after the healing, and at once handed them on.
  The nodes had 7 to 11% of room. Not tried: letting a member with a quick majority stand first, which the other two had throughout.

`moves` passed twice with 10 nodes, 512 shards and 300 appends a second: seeds 53101 and 53102, with no failed call and stalls of up to 2.2 s.
