# The cost of archiving

**Problem.** Archiving may take 15% of capacity. At `449f9b94`, one-core nodes with the customer's load used 25 to 32% more CPU for each append, and their
p99 was 123 to 230 ms against 51 to 68. Random ids cost 8% more again.

**It still misses.** That load now costs from 6% less to 17% more CPU in three pairs, but at a p99 of 100 ms such machines carry about half as much with an archive.

## Method

Five one-core machines held two clusters of 34 shards, one with an archive on SeaweedFS and `local-retention = 800MiB`. One was stopped with `SIGSTOP` while the other ran, so both stayed warm.
Each step had 15 s of warm-up and 25 to 40 s measured, with Zipf tenants, reads, and 8 connections to each node. The data was on the root disks. Both builds were `2142b0f3`, one with the changes below.
Other loads shared the hosts, more so in the first table. No call failed, and no answer was wrong.

| Appends a second | CPU an append, µs: without | With | p99, ms: without | With |
|---|---|---|---|---|
| 2,083 | 791; 619 | 742; 696 | 43; 28 | 68; 56 |
| 4,000 | 387; 376 | 468; 501 | 71; 52 | 124; 116 |
| 6,000 | 283; 282 | 334, and the lag grew | 96; 71 | 228 |

The 17% is from an earlier pair on other machines, with only the first of the changes. The same with a trial of [transfers paced by their bytes](#bursts):

| Appends a second | CPU an append, µs: without | With | p99, ms: without | With | Idle, %: without | With |
|---|---|---|---|---|---|---|
| 2,083 | 625; 627; 717 | 717; 681; 727 | 29; 31; 35 | 37; 42; 45 | 44 to 48 | 42 to 44 |
| 4,000 | 369; 364; 375 | 446; 463; 471 | 43; 45; 49 | 64; 66; 74 | 38 to 39 | 25 to 30 |
| 6,000 | 297; 268; 287 | 350; 340; 352, and the lag grew | 73; 55; 72 | 147; 105; 185 | 24 to 28 | 9 to 16 |

Neither cluster holds the 25 ms limit on these machines, so we judge capacity at 100 ms. Without an archive it is over 6,000, and one run at 8,000 had 127 ms.
With one it is about 3,000, where one run had 106 ms, and paced it is between 4,000 and 6,000. A node gathers more in each flush as its core fills, which hides part of the cost from the CPU figures.

## The floor

For each event of 2.3 KB:

| | Leader | Each of two checkers | Each of the other two | All five | Without an archive |
|---|---|---|---|---|---|
| Sent or received | 2 | 1 | | 4 | 10 |
| Read from the log | 2 | 1 | 1 | 6 | 0; it is written 5 times |
| SHA-256 | 3 | 2 | | 7 | 5 or more |
| MD5 | 1 | | | 1 | |

Hashing is about 14 µs of the 100 that archiving and trimming take in a profile. The transfers are what cannot go, since a majority must each fetch the volume from a store that none trusts.
They add 40% to a set's traffic. A box's host [charges about 6 ms for a megabyte](pacing-to-a-deadline.md#what-a-copy-costs-a-box), so they cost 55 µs that no profile shows, against about 590 for a whole append at 6,000 a second.
It shows as stolen time: 9 to 15% with the archive at that rate, and 3 to 4% without.

## Changes

| Found | Change | Gain |
|---|---|---|
| Over half of the archive's threads' time was in calls to the AWS SDK's client. A volume needs about 60 requests, too few for the JIT, so its many stages were interpreted. Over plain HTTP it also hashed each upload again. | The SDK's signer stays, and `HttpURLConnection` sends. We own the retries, the clock's skew and the XML of errors and listings. Credentials are parsed only when their file changes. | In a profile on a shared machine, those threads went from 142 to 93 µs an append, and the compilers from 100 to 75. The jar lost 8 MB. |
| At 5,000 a second archiving got under 4% of a core, and fell behind by about 3 MB a second until its lag was 1 GiB. It shared the index's account, paid for each 2 ms slice afterwards, and hurried only once a disk waited. | From two volumes behind it has 15% of its own, in slices of 10 ms that pay first. | The lag was 490 MiB at 5,000 and 340 at 4,000. At 6,000 it still grows. |
| A volume's MD5 holds the core for 25 ms. | The archive's threads run at `nice` 10. | Within the noise: the median second's p99 was 97, 112 and 141 ms, against 121 and 147. The long slices rely on it. |
| Freeing a segment synced an empty file 256 times. | It syncs after each 256 KiB that it keeps. | Not priced alone. |

### Bursts

With 9 to 19% more work for the machine, the p99 doubled. A download costs its own thread little, so the budget lets 16 MiB pass at once, which is 100 ms of the host's time.
Resting after each 256 KiB, as if a byte cost 4 ns, gave the second table. **That change is not in the tree:** it was measured after this release closed.

## Left

| | µs an append, by the profile | Why it stays |
|---|---|---|
| Every member reads a trimmed segment once more, to keep the few records that live | 14, and five of the six reads | The index names entries only. Hard states and bases would need a list of their own. |
| The leader hashes what it reads from its log, and again when it comes back | 3 | The first finds a spoilt record before it spoils a volume. |
| MD5 | 3.5 | It is the checksum that every server knows, and Object Lock needs one. |
| Signing | 4.6 | We would rather not own it. |

Capacity was not measured on larger machines, or on a network that costs less.
