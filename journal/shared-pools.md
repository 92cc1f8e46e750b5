# One account of memory, and shares of each pool

## The problem

In 0.1.0, 1,000 receipts of a 1 MiB event ran a node out of heap. Seven budgets each bounded one thing, mostly in calls, and
mostly after the memory was in use. Only two knew of tenants. Their sum was about 70% of the heap, before copies.

## The rule

| Option | Why not |
|---|---|
| A fixed part for each tenant | With 40,000 tenants it is useless, and a lone tenant cannot use an idle node. |
| Equal parts among those active | The first comer holds everything, and a connection or an unread reply cannot be taken back. |
| Wait for room | A queue is memory too, and on a shared connection it stops the neighbours' requests. |
| **A dynamic threshold**, as in a switch's shared buffer: hold at most three times what is free | Chosen. It needs one counter and one map, and no clock. Successive hogs get 70%, 18% and 4%. |

The tenant that a request names pays, not the credential. Otherwise a second key doubles a share, and a service with one key for
all tenants gives them no protection from each other. Routes and lease confirmations are never refused: a shared allowance for
keyless callers would have let a tenant starve them by leaving its key out.

An entry's size is not in the index, so a page reserves after each entry that it reads. Reserving the worst case, 2 MiB, would allow
a tenant 42 reads at once at a 512 MiB heap. So one entry for each reading thread is unreserved. A forwarded page is reserved by a
guess, and again at its real size as it arrives.

## What was wrong with the first version

It never crashed under `bench/press/run`, and its neighbours still suffered. Each step was found by that tool.

| Seen | Cause | Change |
|---|---|---|
| A neighbour's calls took hundreds of milliseconds beside floods of small requests | Netty serves every ready socket in each round, so time goes by connections, not tenants | `LoopShare`. Frames of 512 requests, not 4,096, then took a neighbour's p99 for reads from 90 to 19 ms beside a flood of reads. |
| The collector ran for up to 44% of the time | Pages were read and then refused: 32,742 refused to 2,045 served | A payer that was just refused is refused before the read. HTTP pages served went from 351 to 2,863, in a slightly longer run. |
| New connections waited over 3 s | On epoll Netty accepted one connection a round. I first raised its limit of 16, which changed nothing. | It now takes 256. At `3b0796c` the neighbour's failed calls went from 102 to 0 in seven scenarios, but its p99 rose in all seven (10 to 42 ms, 54 to 274), and far more of the tenant's connections came and went. The slow accept had probably been throttling its handshakes. |
| No HTTPS handshake of a busy host finished | Those waiting for their turn were evicted as the oldest of 512 | They wait apart, and get their turn back if they leave. |

The pools bound memory, but not the rate at which it is allocated. Beside a tenant that reads large pages at full speed, a
512 MiB heap still collects for a third of the time, with full collections of up to 57 ms, and
[the neighbour misses the latency limit](runs-on-one-machine.md#one-tenant-past-its-limits). I expected the early refusal to mend
that, and for pages on the client port the p99 got worse (248 ms before, 594 after, one run each). Pages that go from the log
to the socket without becoming objects are the likely remedy. [Part of that was done later](client-paths.md).

## A wrong key behind a proxy

A handshake cost a tenth if a valid key followed it, and those over the rate were closed. Behind a proxy without keep-alive
all callers are one host, so one loop on a wrong key spent everyone's rate. Delaying each 401 would stop one loop but not a
hundred. Trusting a configured proxy needs a setting. Instead a handshake over the rate waits its turn, and a host that has ever
shown a key pays a tenth for any connection that sends a request. A caller that loops then slows only itself. Behind nginx, with one `curl` looping, 0.1.0 failed 66 of 73
good requests, and this fails none.
