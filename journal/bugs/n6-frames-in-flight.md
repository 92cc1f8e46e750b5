# N6: the rotation and removal with frames in flight (open)

A model developer ran `frames-in-flight` with smaller constants, on four cores of a crowded machine, at 500 appends a second. The full size was not run. No run broke a rule other than progress.

| Nodes, shards, records held | Seed | Delay | Rotation | Removal |
|---|---|---|---|---|
| 6, 256, 6,600 | 51001 | 6.6 s | 227 calls failed, and [the client lost a shard for good](ended-append-is-sent-again.md) | refused |
| The same, with that fix | 51001 | 8 s | not reached: too few records were held, and 788 calls failed | not reached |
| 5, 128, 2,750, with that fix | 51002 | 2.6 s | no failed call; the longest stall was 1.1 s | refused |

- **Six nodes do not fit the scenario's ring** of five zones, so some leaders have no fast majority. Most failures there were appends that heard from no majority in 10 s. They were not traced further.
- **The removal is refused, which is new since `66bfdd3c`.** `Sparing` now counts a member only if it soon has all that was committed at the look, where it allowed 10,000 entries.
  Two of each leader's four followers are seconds behind, so a busy shard never has three that count, and each new look raises the mark again. By reading, the full size meets the same refusal.
  Nothing is lost, and `--force` or a drain goes on. Not tried: keep the first look's mark for all 10 s of the command's patience. There is no expected failure yet.
