# A busy link fenced a lone worker

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** With no fault, one `read --group` printed 12,000 events for 10,000 at 20 Mbit/s, and 11,000 at 15. b6150dae repeated none.
- **Cause.** The fixes of [H14](h14-one-down-shard-holds-up-the-rest.md) and [L23](l23-tickets-across-a-restore.md) together. A probe that
  queued behind pages for half a second put its shard out, and a save took that for a place that cannot be checked. The page was also given
  up and fetched again, which lengthened the queue.
- **Fix.** A worker with unsaved events skips the check only for a shard whose probe has failed. Otherwise it asks and waits, so a lost place is
  still refused. A page waits longer by twice what probes have lately taken, up to 8 s.
- **Tried.** The first change alone ended the fences, but a lone worker on 16 shards at 10 Mbit/s read 6,656 of 12,000 events in a minute.
  With both it read all in 53 s. b6150dae read 8,016 in a minute. Each is one run, with events of 2 kB.
- **Test.** `WorkerTest.aShardWhoseProbeIsQueuedIsWaitedForBeforeASave` and `onceProbesHaveComeLateASlowPageIsFetchedOnlyOnce`.
- **Cost.** When a shard really goes down, a worker with unsaved events of it waits once for the client's timeout, 10 s by default, and others may
  take over meanwhile. For a minute after a late probe, a shard that goes down is left out up to 8 s later.
- **Not changed.** Two commands on 16 shards that share 10 Mbit/s get few events, as with b6150dae: each batch fetches whole appends of eight
  shards and keeps few. A call that such a link holds past `--timeout` fails. That made b6150dae's command exit 1, and still can.
