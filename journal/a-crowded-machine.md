# Moves and a rotation on a machine with no idle time

`torture --scenario moves` runs 15 nodes, 4,096 shards and 2,000 appends a second. Then 300 shards move and every key rotates, while two nodes hear
everything 2 s late. On eight cores it collapsed, and [the budget](budget.md#tortures-moves-on-eight-cores) had not cured it. The machine is full before any
fault: a single call takes 0.3 to 1 s, with 50 to 100 threads ready to run. So whatever costs more when things are slow, and makes them slower, stays on.
There were four such loops. The scenario's load, limits and seed (5) are unchanged.

## What was found

| Seen | Cause | Change |
|---|---|---|
| Leaders of 3,700 to 3,900 shards lost their majorities within a second or two. | The rig's proxies shared the load's heap. Its collector stopped them for 120 to 650 ms, several times a second. That is a cut of every link, which no history recorded. | The proxies have their own processes. One was not enough: clients' connections made it pause for up to 430 ms. So peers' have a second. |
| Each such pause cost thousands of elections, which filled the cores for minutes. | A leader resigned the moment it could reach no majority. | One that hears *nobody* refuses appends, claims nothing and keeps its term for 3 s. A node that heard nobody backs no candidate for 600 ms more. |
| The moves took 160 s, and the rotation did not end. | Nodes reported their new keys over 10 s. Each report cost every shard of that node a configuration, and every replica an audit. An audit that took over 300 ms asked each member for an entry, again and again. | The directory's leader holds the reports until all are in, or none has come for 3 s. An audit waits 3 s before it compares. |
| For 40 s after the rotation, 99% of the Java client's calls failed, while nearly all single attempts succeeded. | No lease. Each witness's proof of new routes was compared anew with all the others', which was half of the rig's CPU, and the routes changed every 1.2 s. | A client remembers the steps that it has verified. The directory records moves every 6 s while more are to come. |

So the rotation did not make leaders lose their majorities. It made the garbage that stopped the proxies.

## Each step

One eight-core virtual machine at a time; two were used. Each row adds to those before.

| Build | Passed | Rotation, s | Moves, s | Client errors | |
|---|---|---|---|---|---|
| `067d5cd8` | 0 of 2 | | | | One failed before the fault began. |
| The proxies in one process of their own | 0 of 1 | | | | It lasted 50 s, and then 3,945 leaders resigned. |
| Leaders wait out a silence | 0 of 1 | failed | 160 | | Nodes lost a peer 416 times in 10 s, with about 140 elections. |
| Two processes of proxies | 0 of 1 | | | | A client had no lease for 10 s before the fault. |
| Keys retire together; audits wait | 0 of 1 | failed | 78 | 56,000 | The command gave up at its first lapse, and now outlasts one. |
| The client waits longer for a slow node; the rig has fewer threads | 1 of 1 | 67 | 51 | 28,000 | |
| The client's sweeps take a fifth of its thread at most | 1 of 2 | 68; failed | 58; 67 | 36,000; 25,000 | No gain that we could see. |
| Routes are verified once (`fee2fbd2`) | 1 of 1 | 46 | 53 | 16,000 | |
| Moves are recorded every 6 s (`a84ad2d7`) | 2 of 2 | 38; 54 | 57; 67 | 8,000; 20,000 | |
| `7daf3c54`, with the rig's flags in its launcher | 4 of 4 | 37; 52; 40; 40 | 60; 76; 62; 65 | 13,000; 18,000; 21,000; 12,000 | |

**It passes, but the cluster is not well meanwhile.** The longest stall is 32 to 53 s, and most HTTPS calls time out in the rig's own client. The command
allows a rotation 60 s, so a slower machine will fail.

## What failed

| Tried | Result |
|---|---|
| One thread and the serial collector for each node | Worse. A thread gets about a tenth of a core here, so a node with one starves. |
| The rig without its optimising compiler | One pass in six runs. A rotation has each client sign its passes again, which is then too slow. |
| Three threads for the load's clients, and 16 HTTPS connections to a node | No pass in three of those six. It would also have made the load gentler. |
| A leader that waits 300 ms whenever it lacks a majority | Two scripts failed. The minority side of a partition must know at once, so it waits only if it hears nobody. |

Our main wrong guess was that the client's thread was simply starved. Its profile showed the repeated proofs at once; we took it only after three other changes.
