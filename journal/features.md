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
