# Admitting appends by their delay

## The problem, and how we knew

Offered twice its capacity, a cluster served appends at a p99 of 860 ms and was not normal 10 s after the load dropped.
With signature checks ten times slower, the p99 then stayed at 3 to 7 s, at a load of only 5,000 a second.

There were two causes.

1. **The door counted bytes.** A node let in 10 MB of appends, some 300 ms of work. The queue served nobody, and it
   multiplied what the collector had to copy: collection was 15 to 20% of an overloaded node's profile.
2. **A node that fell behind paid for a signature on every entry.** It catches up shard by shard, so one flush's entries
   reach it far apart in time, and it remembered only 4,096 checked seals: about a second's worth. We found this by
   arithmetic, not in a profile, and fixed both causes together, so their shares are not known.

## Options

| Option | |
|---|---|
| A smaller fixed bound | Not built. The right size depends on the disk and the network, and a failover or a pause needs the long queue. |
| Refuse by the wait for the loop | Not built. It sees neither a slow disk nor slow followers. |
| Refuse by the quickest append of each 100 ms (`ConcurrencyLimit`) | Built. A burst leaves some appends quick, and so does one stuck shard; only overload slows them all. |

The limit falls by a third for each period, from the fifteenth in a row, in which the quickest append took 13 ms longer than
the quickest of the last 5 to 10 s. That memory lets a disk that has become slower for good set a new norm.

Checked seals are now digests in a flat table, 131,072 of them in 4 MB on a large node.

[The runs](runs-on-one-machine.md#faults-and-overload) have the results.

## What went wrong

The first floor was 512 KB. A second's shortage of CPU while 300 shards moved then refused 437 to 783 appends at only
10,000 a second, where a move must cause no error. Now the falling limit squeezes the tenants that hold the most, and
others are let in up to 2 MiB in all. The price is a longer queue when the overload comes evenly from all tenants.

It also began to fall after three slow periods. In a run that froze a node at 25,000 a second, 1,895 appends were then
refused, where there had been none before the throttle. A failover slows every append for about a second, and ends in a
burst of retries, so we made it wait 1.5 s. The next such run refused none, but it did not follow an overload as the first
had, so the cause is not proved.

The throttle did not help the neighbours of a tenant that floods the disk with large events. [A queue](fair-queue.md) did.

## The generator was the slow part

Refusals seemed to take 436 and 913 ms at the p99, while the generator was as far behind its own schedule. We guessed that
making or refusing a request cost too much. But a profile at 75,000 a second showed its pacing thread using a third of a core.

The generator collects its garbage just before a run, and G1 then shrank the heap from 3.9 GB to 64 MB. It grew again under
load, onto pages that the virtual machine had never touched.

| Design | The generator's lag in `overload` | |
|---|---|---|
| As it was (`7b28b84`) | 962 ms | |
| Touch pages when the heap takes them (`c2895c8`) | 27 ms | In other runs the heap grew inside a pause, which took 80 to 270 ms and spoilt their tails. |
| Also never shrink it, and grow it only when it is full (`c6ddedc`) | 26 ms | Chosen. |

## Afterwards

The cluster should be normal 5 s after an overload. It was in one run of three. A probe beside it synced 4 KB every 4 ms.

| Commit | The p99 of each second afterwards, ms | The machine |
|---|---|---|
| `7b28b84` | 187, 59, 12, 11, 12, 12 | The probe's p90 stayed at 2 to 4 ms. |
| `9c20780` | 299, 47, 37, 30, 45, 92, 10 | After about 12 GB the disk fell to 440 MB/s, and the probe's p90 rose from 3 to 51 ms. |
| `e6f81a0` | 44, 48, 120, 39, 49, 72, 55, 46, 19 | Its cores waited 154 s for the host in 81 s. |

So in both misses the machine had become slower. The probe covered only the first two of those seconds, and neither cause is proved.

Later, on a calm host, seven runs in a row missed: three of `ff2f016` and four of `9ae16c4`, with a p99 of mostly 60 to 170 ms for
the ten seconds afterwards. At 13.4 KB an append, each writes about 16 GB in 22 s, which is past this disk's burst. With the data in memory, two runs of
`bd015e1` were normal after 1 s. So the disk is the cause, and the node's own queues drain in time.

## Refusals in a failover

One trial of 0.1.0 offered 30,000 appends a second for 60 s, killed one of five nodes, and saw 393 refused. Five places can refuse an append
at that load. We guessed at the burst of retries filling the door's 10 MB, and made each place log its state.

Three such runs on 32 cores refused nothing, and the guess was wrong: after the kill a node had at most 2.7 MB in flight. But one log
showed something else. Ten seconds before the kill the disk had a slow spell, with a p99 of 44 to 66 ms, and the throttle took the limit from
10.7 MiB to its floor of 1 MiB. Only 0.3 to 0.6 MB was in flight, and the whole load was being served. The limit took five seconds to
come back. A kill in those seconds would have needed more than even the 2 MiB that light tenants are assured. Long runs use up this disk's burst,
which would explain why short ones never showed it.

So the throttle had taken delay for a queue. `bench/run kill-on-slow-disks:30000` makes that happen: every sync takes 20 ms longer from three seconds before the kill.

| 0.1.0, Zipf tenants, 8 s, three runs each | Refused | Unknown |
|---|---|---|
| As released | 3,753; 5,817; 3,190, at the door, with the limit at or near its floor | 31; 3; 3 |
| The limit falls only while over a fifth of it is in use | 0; 0; 0 | 0; 0; 0 |

A fifth, because one tenant alone can fill a quarter. We also thought of restoring the limit whenever a peer is lost, but a pause of the node
itself brings the same burst, and of having the client retry `overloaded`, which would hide real overload.

At `94c8bdf`, with the new client, one such run and two of the original 60 s refused none. Three more never began, because the load took over
the 4 s allowed to get ready. The 60 s runs prove little alone, since 0.1.0 passed three of them too.

We have no log of the first trial, so that this was its cause is an inference. A disk that stops for about 0.4 s at this load still fills the store's 32 MiB queue, and
that refuses too.
