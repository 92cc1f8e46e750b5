# Beside BookKeeper

**Problem.** Apache BookKeeper also shares one journal among thousands of logs, and was by far the strongest peer at our
shape. The figures came from a driver outside this repository, so nobody else could check them.

## The rig

`bench/bookkeeper` is in the repository, and [its method](../bench/README.md#beside-bookkeeper-on-separate-machines) is
with the other benchmarks.

| Option for the load | For | Against |
|---|---|---|
| Extend the Kafka rig's own generator | Nothing in the build | A second copy of the arrivals, percentiles and limit, with no merging across machines |
| Reach into `lab`'s package from `bench/` | No new public type | Nothing compiles it, so it would rot unseen |
| **A small `Peer` interface in `lab`** | One generator, clock and report for all three systems, under test; `bench merge` adds up the machines | Two public types in `lab` |

The Kafka rig now uses it too. That changed Kafka's load from a thread for each producer to one thread for all, and
[its figures](peers.md) have not been measured again since.

The settings are those that the outside driver had arrived at: the V2 protocol, no throttle, one connection to each
bookie, a 1 ms group wait, appends on the I/O threads, and entry logs written directly. Each is in `bench/peers` with its
reason. The journal and the entry logs share one disk here, where BookKeeper's makers advise two.
