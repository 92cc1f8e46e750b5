# Pages, token reads and HTTP: fewer copies and hand-offs

## The problem

Beside a tenant that read large pages at ten times its share, a node with a 512 MiB heap [collected for a third of the
time](shared-pools.md), and its neighbour's p99 was 150 to 663 ms against a limit of 25. A read of each event added about
60 µs to an append's CPU, where the floor adds about 20. HTTP took 20,000 appends a second, against a target of 50,000.

An allocation profile put 78% of a pressed node's garbage in three copies of each entry: out of the log, into an
`UnsequencedAppend`, and into events. The collector's log showed two other things. Up to 84 MiB of pages waited for their
sockets as objects, so each collection copied them. And the copies of a 1 MiB entry were humongous, and took up to 305 of the 512 regions.

## What changed, and what each gave

| Change | Its gain alone |
|---|---|
| `00a8c456`: a large reply is encoded by the thread that built it, and waits outside the heap. A payer's next step of work goes ahead of its own backlog. | Under the press of pages, collections copied 23% of what was allocated, not 79% (one run each, on a busy machine). Over HTTP they still copied 68%. |
| `50681d28`: a token read of one event tries memtables and the log's buffer on the network thread (`Store.inMemory`). | A read adds 34 and 32 µs to an append's CPU, not 59 and 62. With the next change too, 50 and 30. |
| `8e70f10c`: an entry is read into the thread's buffer and hashed there (`EntryView`), and only the wanted events are copied out. | The table below. |
| A forwarded append's JSON is parsed once, and a node finds a tenant's shards in its own directory. | Not measured. The load's data is base64, and its lookups end in the warm-up. Before, each node had another prove each tenant. |
| Forwarded appends and reads of one event have a thread and connections of their own. | Not measured alone. |
| A local node's young generation is no longer sized for 4 GiB when its user gives `-Xmx512m`. | The second and third columns of the press, below. |

The CPU is that of five 8-core virtual servers with 4,096 shards, at 20,000 appends a second, with and without reads. The
builds ran on the same machines in turn, twice, for 6 s each after 45 s of warm-up.

Bytes that three nodes allocate for one read of a recent stream, by `ThreadMXBean`, before `50681d28` and after `8e70f10c`:

| | Before | After |
|---|---|---|
| A page of one append of 1,000 events of 1 KB | 3.6 MB | 1.4 MB |
| One event of that append | 3.4 MB | 0.07 MB |
| A page of 500 appends of 2 KB | 4.2 MB | 1.8 MB |
| The same over HTTP | 8.7 MB | 3.5 MB |
| A token read of 2 KB | 12.6 KB | 7.5 KB |

No check went: a view's hash is compared with the index's, and its tenant and stream with the request's, before an event is copied.

## The press again

`bench/press/run`, one run of 5 s for each, on a quiet 32-core machine. The neighbour's p99 in ms, the worse of appends and
reads. None of its calls failed. **Every row still misses the limit of 25.** The first column is [from other runs](runs-on-one-machine.md#one-tenant-past-its-limits).

| The tenant presses with | Before | All but the last change | All | The worst node's pauses, of 5 s; full collections |
|---|---|---|---|---|
| Pages | 294 | 47 | 35 | 0.24 s; none |
| Feeds | 287 to 663 | 38 | 35 | 0.28 s; none |
| Large reads | 51 to 64 | 58 | 51 | 0.44 s; none |
| Small reads | 51 to 64 | 53 | 74 | 0.36 s; none |
| HTTPS pages | 148 to 209 | 53 | 49 | 0.42 s; none |
| Forwarded pages | 474 | 75 | 53 | 0.32 s; none |
| HTTPS tenant feeds | 148 to 209 | 151 | 123 | 0.80 s; 2 |
| The feed of all tenants | 237 | 157 | 178 | 0.95 s; 5 |
| Event streams that catch up | 287 to 663 | 127 | 149 | 2.0 s; 19 |

The other scenarios that missed were not run again. I did not find the cause of the last three rows. Under event streams
a young collection keeps about 70 to 130 MB, where a full one finds 32 MB alive besides the humongous arrays. So dead objects in the old generation
may be keeping young pages, or the pages that `Pager` and `Follower` hold as objects may just come in waves. A `List<StoredEvent>` over
flat bytes would make either cheaper, and is untried.

## What failed

**Forwarding on the network threads.** Each network thread had its own connections, so a forwarded append had no hand-off.
It saved nothing: 563 µs an HTTP append against 565 at 20,000 a second, and 379 against 379 at 35,000. In a second round it
was worse (585 against 499). Probably four times as many connections batch less. It is in the history, just before `692675d7`.

**HTTP's target is missed.** The five 8-core servers took 35,000 appends a second at a p99 of 68 to 340 ms, and 33,000 to 38,000
of 50,000 offered, with 2,000 connections. It was not run on the 32-core machine. The profile is flat. The network threads are 42% of a
node's CPU, and their system calls 11%; the JSON is 2.2%, the index lookups 2.1%, and checking the key five times 1.7%.
Remembering checked keys would save most of that last, and was not done. Nothing in the Java client's own profile stood out
beside its sockets and wake-ups, so it is unchanged.

**Bulk reads are little faster,** because cold compilers limit them, [as before](reading-ahead.md#what-is-still-missed), and not copies.
`bench features --only MB --millis 0`, one run each in turn on one machine, in MB/s through Java / HTTP / the command, against a target of 200:

| | 0.1.0 | Now |
|---|---|---|
| Scan | 242 / 109 / 143 | 291 / **102** / 208 |
| Stream feed | 406 / 200 / 150 | 537 / 202 / 211 |
| Tenant feed | 437 / 191 / 157 | 429 / **185** / **168** |
| All-tenant feed | 336 / 196 / 196 | 331 / **168** / **195** |
| Following | 560 / 325 / 190 | 596 / 270 / **186** |
| Export | 147 | **139** |

Ten minutes earlier, on another machine, the same code scanned at 212 / 87 / 117, so few of these differences are beyond the noise.

**Wrong guesses.** I took the young generation's size for the whole cause of the full collections. Mending it left 26 of
the 39. A first comparison on 4-core servers, after 12 s of warm-up, measured the compilers, which had half of the CPU.
