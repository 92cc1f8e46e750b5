# What hostile traffic costs

Forged and garbled traffic at the rate of the real load must cost under 10% of capacity. The
[final figures](runs-on-one-machine.md#hostile-traffic) are within that. Those below are one run each, of the standard load with
data in memory, on a host whose speed changed by a third within the hour. One run's loss is good to about four points, so the
designs were judged mainly by the CPU of each thread.

## The first measurement could not tell

It showed 9% and 11% lost to forgeries, and nothing usable for garbage. Its baseline was cold or not saturated, the attacker
shared the nodes' cores, and it reached only 34,000 signed frames or 11,000 connections a second.

Now one saturating load runs through quiet spells and volleys of 3 s in turn. The attacker has six of the 32 cores, which stay
reserved while it is quiet, and does not wait for answers. With 200-byte events the cluster served nearly all of 180,000 a
second, so the scenarios use the standard 2 KB.

## Where the time went

Cores used by one node, quiet and then attacked, before any change:

| Traffic, a second to the cluster | Link threads | Network threads | The loop | Lost |
|---|---|---|---|---|
| 100,000 well-signed entries | 0.65, **1.47** | 0.89, 0.80 | 0.55, 0.56 | 5.7% |
| 119,000 of them † | 0.59, **1.37** | 1.00, 0.86 | 0.74, 0.73 | 10.8% |
| 128,000 badly signed entries † | 0.56, **1.46** | 0.93, 0.83 | 0.74, 0.72 | 3.6% |
| 180,000 frames that do not decode † | 0.59, **0.78** | 1.01, 1.02 | 0.73, 0.73 | none |
| 72,000 connections with noise | 0.71, 0.64 | 0.82, **1.27** | 0.53, 0.48 | 11.0% |
| 72,000 with a false TLS handshake | 0.71, 0.66 | 0.87, **1.35** | 0.54, 0.50 | 8.4% |

† With 200-byte events and a baseline that was not saturated, so the loss is understated.

We expected forgeries to hurt through the loop. They do not: in a profile, signature checks were 0.73 of the extra 0.8 cores.
A stranger's connection cost about 20 µs, spread over accepting, registering, reading and closing it.

## Forgeries: ration the wasted signature checks

A ration had been turned down once, because a key's holder can sign its forgeries, and they are then refused for reasons
that honest nodes also give. Counting refusals would indeed hit honest nodes, which send thousands of stale messages after an
election. But all the messages of an honest flush share one signature. So `BadSignatureLimiter` counts only refused messages that cost a
signature check of their own, and counts them by key, which no stranger or retired key can spend.

With that count logged, at 4,096 shards under load, the most that an honest key owed was about 40 of the 8,192 allowed. That
was across `kill`, `freeze`, `catching-up`, `rotate-keys` and `move-shards`.

| Beyond the ration | Link threads | Lost | |
|---|---|---|---|
| Nothing | 0.65, 1.47 | 5.7% | |
| Stop reading the link (`1286219`) | 0.65, 0.78 | 3.5% | The attacker is held to 21,000 frames a second. An honest sender's frames would queue and go stale, and so be refused too. |
| Drop frames unread (`e5ed733`) | 0.63, 0.88 | 0.5% | Chosen. It pays for decryption, but nothing queues and the links need no new state. |

The ration saves two thirds of the CPU. Its gain in throughput is within the noise on this machine, which had cores to spare.
We did not build a check of term and leader ahead of the signature: a forger need only claim a later term.

The simulator's liar bypasses the ration (`Engine.receive`, not `offer`), so that each of its lies still reaches the gate.

## Garbage: refuse it as it connects

Half noise and half false handshakes, at 101,000 and 113,000 connections a second:

| Design | Cores for the strangers | Lost | |
|---|---|---|---|
| A thread of their own, away from clients (`4a05e4f`) | 0.48 | 8.6% | It only moves the work. |
| Close a connection as it is accepted, if its host's handshakes are spent (`e5ed733`) | 0.25 | 5.6% | Chosen. Of what is left, 87% is in the kernel. |

That mix flattered the second design. Plain noise never spent the allowance, and alone it still cost 13.5%. It is now charged as a
failed handshake (`a76610b`), and the two kinds are measured apart. This gives a stranger nothing new, since it could always have
sent a handshake's first byte. Accepting more slowly would be cheaper still, but the kernel would then drop honest peers'
connections with the rest.

## What is not bounded

- A member's messages that are useless without being wrong, such as signed attestations that nobody asked for, are not refused
  and so not rationed. A message is also charged once, however many signatures it holds. Either can fill one link thread.
- Connections that send nothing are not charged, so that idle sockets and health checks lock nobody out. A flood of them takes
  the dearer path, and was not measured.
