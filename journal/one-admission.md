# A burst waits, and overload is refused

## The problem, and how we knew

On 60 one-core boxes with no fault, two runs of three refused 53 and 106 appends, whose callers would have waited 10 s. An append met a
concurrency limit, a share of it, the store's backlog and a shard's window, and each could refuse. On a small node a tenant was refused
with about 128 KiB in flight. The limit had two jobs that conflict: keeping links and disks shallow, and saying how much may wait.

## Options

| Option | |
|---|---|
| The client retries every `overloaded` | Not built. It hides real overload for 10 s, and a saturated node pays to receive each retry. |
| Raise the limit | Not built. All that was admitted was proposed, so the queue would be in the links, ahead of every tenant. |
| Refuse once the queue has stood for 1.5 s | Not built. With a fifth to spare, a pause of 1.5 s takes 6 s to drain. |
| Shed each tenant by its own wait | Not built. With equal tenants, by reasoning, half would be starved and half would wait 2 s. |
| **A deep queue before a shallow window, and shedding only when the backlog keeps growing** | Chosen. The queue is a pool, so its memory has shares. |

The backlog is served, not dropped, so that refusals come on arrival. The price is that the first seconds of a real overload are slow
for those who get in, and that a flat load is then refused almost wholly for about two seconds.

## What we measured

VMs, whose speed varies, and one run for each row. "Before" is the same tree without the change. Rows with the client's part are from a later tree,
with other changes too. No run had a wrong answer.

Five one-core nodes took 2,000 appends a second, Zipf, through three pauses: one node for 0.4 s, all for 1 s, and the client for 1 s.
Before, two runs refused 64 and 61. After, three runs refused none. A sudden rise to 10,000 a second cost 1,239 refusals before, and none after.

| Overload for 10 s, appends only | Offered | Served | Refusals, p50 / p99, ms | Unknown | Elections |
|---|---|---|---|---|---|
| Five of four cores, flat: before | 120,000; 100,000 | 35,700; 39,000 | 7 / 89; 6 / 96 | 92; 486 | 22; 61 |
| The node's part alone | 105,000 | 80,000 at best, then 5,600 | 7,600 / 10,700 | 160,000 | some |
| With the client's part | 100,000, twice | 42,700; 39,700 | 0 / 971; 14 / 479 | 0; 0 | 0; 0 |
| Five of one core, Zipf: before | 26,000 | 20,600 | 3,700 / 10,200 | 4,953 | 0 |
| The node's part alone | 26,000 | 21,800 | 9,600 / 10,400 | 16,148 | 0 |
| With the client's part | 32,000 | 14,600 | 0 / 5,200 | 0 | 0 |
| The same, on cold nodes | 30,000 | 8,800 | 7 / 10,100 | 4,598 | 0 |

So the target of refusals within 100 ms is met at the median only. After the overload, the four-core nodes had a p99 of mostly 100 to 300 ms
for the eight seconds that we watched, against 20 to 440 before. The one-core nodes were under 50 ms in the third second, with spikes until the seventh.

## What we had wrong

- **That the node sees its backlog.** A node with no idle time reads its sockets too slowly, so the backlog is in them and in the clients, where
  calls waited out their deadlines. The old limit had the same fault on one core. The client also copied each append to another node after
  700 ms, which the deep queue made common. Now the client applies the node's rule to each connection, and waits 5 s for a node that acknowledges others.
  We made both changes together, so their shares are not known.
- **That all of a connection's unanswered appends are its backlog.** On one core the refusals at 5.2 s were appends that the node had held
  back, and we infer that they kept the client's limit full, and so cost the throughput above. The client now counts only those that
  no acknowledged append has overtaken. That change is tested in a model, and has not been measured.
- **That a client can tell overload from a path that grows longer.** A script whose round trip rises to 3 s had appends refused. A backlog of 64 or fewer is now never overload.
- **That the concurrency limit was what four-core nodes lacked.** They took 80,000 a second for one second, but sustain only a little more than before, with 3 to 24% idle.
- A shard was at first limited to twice what the window had free. Near a full window that blocked every shard, and hid the line from the decision. Only a stalled shard is limited now.

`LoopShare` and quotas stay. The first shares a thread's time and refuses nothing, and the second is a contract, not a judgement of load.
