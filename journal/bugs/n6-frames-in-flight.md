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
