# Timing every feature, and what HTTP costs

**Problem.** Only appends and token reads had been measured. `hawser bench features` times every feature through Java,
HTTP and the command, and its first table showed what nobody had looked at. Figures are from a quiet 32-core virtual
machine unless they say otherwise.

## The first table

One run each, with large reads of 30 MB, so the command's rates are mostly its start. Cells are Java / HTTP / command.

| | Before (`0f0e234`) | After the first fixes (`52b69f9`) |
|---|---|---|
| All-tenant feed, 60 MB, MB/s | 5 / 8 / 4 | 81 / 66 / 31 |
| All-tenant feed, 10 events, ms | 918 / 427 / 1,346 | 61 / 42 / 776 |
| Stream feed, MB/s | 91 / 27 / 20 | 103 / 64 / 31 |
| Following, MB/s | 348 / 79 / 16 | 340 / 67 / 30 |
| A receipt from the command, ms | 898 | 568 |

The command also had no way to read all tenants.

**Pages of a wide feed.** A page asked eight shards at a time, and a busy shard gave one share for each lap of 4,096.
Asking more at once would have raised a reader's memory, since each reply can hold 1 MiB. Now a page asks up to 1,024
shards only *whether* they have events, and a busy shard keeps its turn for one page in every 64 shards. Our first rule
ended a turn at a fixed log index, which needed nothing in the cursor. It would have let an append of many events, or a
small page, hold the turn far too long, so the cursor counts pages.

**JSON.** A payload's JSON flag is only its writer's claim, so each event is checked each time that it is served. That
ran on a network thread. Large pages are now encoded on other threads, several events at once. We also wrote a validator
of our own (`e9c4ff2`, `488ea77`). On 2 KB invoices it took 2.8 µs, where Jackson and the UTF-8 check take 5.0 (best of
25 rounds, a busy machine). That did not justify a second JSON parser, so it is gone. The table here
was measured with it.

**Scans.** Versions have no gaps, so the client's `scan` asks for eight ranges at once.

**What was still slow**, until [reading ahead](reading-ahead.md). A page over HTTP was one round: at the node, 1 MB took about 7.5 ms to its first byte and 1 ms to
send (`curl`, a busy machine, before the parallel encoding). In a profile of an event stream, reading and hashing entries
and encoding them took about half each. One caller who waits for each page therefore stayed below 200 MB/s. The command
pays 0.4 s to start, and its compilers then use more CPU than its work does: 55% of the samples of a 300 MB read.

## HTTP under load

The aim was 33,000 appends a second, each with a read. At that rate the nodes used 547 µs an append, about twice what
the Java client costs them, and nodes and load together kept 22 of 32 virtual CPUs busy while the machine waited for its host.

| Threads, at 33,333/s | µs an append |
|---|---|
| Clients' and HTTP sockets | 238 |
| Peers' links | 118 |
| Engine | 67 |
| Readers, log writers, forwarding | 40, 37, 31 |
| The load's HTTP threads | 130 |

We expected JSON and base64 to lead. In a profile on a busy machine they were under a tenth of the socket threads' time.
The rest is spread over TLS, system calls and Netty's pipeline: every request and reply is a packet and a wake-up of its
own, where the Java client puts dozens in one. Four appends in five also cross to their leader.

| Design | 20,000/s | 26,000/s | 33,333/s |
|---|---|---|---|
| **As it is** (`1f5582b`) | 8.8 / 18 (838) | 23 / 177 (667) | 99 / 381 (547) |
| Gather requests for 1 ms before the engine (`6cd6337`) | 8.2 / 22 (810) | 16 / 41 (640) | 28,711 served (569) |

Cells are p50 / p99 in ms (µs an append), one run each. Gathering halved the readers' time, saved 3 to 4% in all and
held the limit at no higher rate, so it was removed. An earlier run, at `28c4047`, served 33,333/s at 14 / 68.

A second design gave HTTP threads of its own, which nap for 0.5 ms under load so that each turn finds several requests
(`299434b`). It was tried only on one node of a busy machine, at 6,600/s, twice each way: 313 and 315 µs an append against
359 and 345, for a p50 of 3.4 and 3.2 ms against 1.9 and 1.7. A tenth of the CPU would not reach the aim, and nearly
doubled the median, so it was removed too. Not tried: telling HTTP callers each stream's leader, and HTTP/2, which would
let requests share packets.

A later count, at `b1e389a` and 33,333/s, found the same: the clients' sockets took 245 of 576 µs, no thread of a node was
over half busy, and the machine was three quarters busy. In a profile on a busy machine at 8,000/s, waiting for and making
system calls took a third of the socket threads' time, the engine's front door a sixth, TLS a tenth, and parsing the path,
parsing the body and encoding a page under 6% each. We removed two streams from the path and the page, and did not measure that alone.
With 15 to 20 s of warm-up and the rest of the node cheaper, 26,000/s held the limit in one run of two; the machine waited
48 s for its host in the first, and 127 s in the second.

## Groups, imports and listings join the table

`hawser bench features --millis 1000`, with three nodes, 4,096 shards and the caller on one VM of 8 AMD EPYC cores, whose memory was touched first. Large
cases are 400 MB of 2 KB events. A first VM ran it once (`57025c62`), and was lost with its further runs. A second ran it three times (`25ccca6d`), and was about
half as fast at everything, the command's start included. The builds were not compared on one machine. Cells are the first VM; then the range on the second.

| | Java | HTTP | Command |
|---|---|---|---|
| Scan, MB/s | 892; 246-297 | 281; 96-108 | 355; 97-117 |
| Stream feed | 888; 403-488 | 591; 194-253 | 244; 101-128 |
| Tenant feed, on 64 shards | 865; 347-432 | 295; 123-130 | 197; 105-121 |
| All-tenant feed | 626; 290-333 | 379; 161-185 | 242; 121-131 |
| Following | 1,071; 555-581 | 443; 237-241 | 190; 101-116 |
| Export | | | 236; 106-122 |
| Group | 859; 414-554 | 292; 132-145 | 170; 88-113 |
| All-tenant group | 634; 349-401 | 244; 119-126 | 173; 84-99 |
| One type in 100, MB/s passed | 1,047; 525-762 | 1,198; 551-916 | 309; 138-172 |
| Import to 1,000 streams, thousands a second | 241; 94-110 | 69; 33-35 | 114; 53-66 |
| To one stream | 102; 41-50 | 73; 29-38 | 76; 27-36 |
| To a stream each, on one shard | 120; 43-59 | 63; 26-34 | 72; 26-35 |
| The same on 64 | 145; 61-76 | 69; 30-35 | 81; 36-42 |
| List those 195,312 streams, on one shard, s | 0.3; 1.1-1.3 | 0.3; 1.0-1.3 | 0.8; 2.0-2.4 |
| Join an all-tenant group, handle 10 events and leave, ms | 632; 590-946 | 419; 307-415 | 1,520; 2,093-2,615 |
| Start at the end of 4,096 shards, ms | 34; 34-58 | 53; 61-83 | 422; 839-988 |
| List a position that is far behind, ms | 2.6; 8-11 | 25; 43-54 | 440; 895-1,046 |
| Create a tenant, ms | 3.1; 10-12 | 10; 29-31 | 343; 828-936 |
| Freeze one, ms | 5.3; 17-22 | 9.1; 27-31 | 376; 798-1,011 |

**The goals of 200 MB/s and 50,000 events a second are met on the first machine, bar four cells of the command, and mostly missed on the second.**
The command's time goes to its start, its compilers and checking each event's JSON.

We first took a tenant's feed over HTTP, at 85 to 160 MB/s, for the worst gap, and suspected the node's read-ahead. A Python caller then read the same
data at 461 and 481. The benchmark keeps every page, and one of 2 MB is humongous to G1, so it now runs with larger regions.

## Moving a node, the operator's certificate and the monitor's key

These need restarts, so `bench features` leaves them out, and a shell script timed them at `f5ac3f56`. All nodes and callers shared four cores of **a machine that
others loaded** (load average 40 to 58 on 32 cores), so the figures show only that nothing is out of proportion. HTTP is a new `curl` and connection each time.
Cells are medians in ms, of 7 commands, 15 pages, 31 to 60 requests, or else three runs.

| | Through | 5 nodes, 64 shards | 8 nodes, 4,096 shards |
|---|---|---|---|
| `node address`, after the node has started at new ports | The command, of which 5 s is the wait for leases | 6,336 to 6,399 | 10,557 to 11,680 |
| Until `GET /v1/nodes` has the new address | HTTP | 2,065 to 2,334 | 4,222 to 4,776 |
| The slowest append through those three moves; none of 1,489 and 1,811 failed | Java | 71 | 960 |
| A handshake with Hawser's certificate; the operator's of P-256; of RSA 2,048 | HTTP | 7.6; 6.8; 7.5 | 7.9; 8.1; 8.8 |
| A small append with each | HTTP | 20; 17; 18 | 24; 24; 19 |
| One of 750 KB, in that order on a node that was still warming | HTTP | 76; 68; 38 | 36; 37; 37 |
| Until a renewed certificate is shown | HTTP | 1,266 to 1,914 | 1,231 to 1,675 |
| `status` with a monitor's key; an admin's | The command | 798; 815 | 1,437; 1,368 |
| The status page, with a monitor's key | HTTP | 49 | 354 |
| One node's report, with that key | Java | 5.1 | 13 |

Only the command can move a node, and only HTTPS shows the operator's certificate.
