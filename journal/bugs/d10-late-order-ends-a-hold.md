# D10: a late order undid one that was acknowledged after it

- **Found by.** Model testers, whose parts were erasure and time.
- **How it showed.** `hold release` hung and was interrupted, and `hold add` exited with 0. The first order then arrived, and held events expired. So did retentions, freezes and drains.
- **Cause.** Only orders about nodes had a premise, and `node restore` gave no order if the node looked active.
- **Fix.** At level 5 an order begins with `AsOf`, the directory's newest entry, which `Evidence.submit` asks of a majority. `LatestOrders` keeps the last order about each subject,
  and refuses one from before it. An order that changes nothing counts, and so does an operator's refused one. The entry's hash stops a member from naming a future one, and ties the order
  to one history. All rules of a tenant are one family, since a mistyped prefix is corrected under another. A signer that still waits signs again only if the other order was a mere relative.
- **Rejected.** Signing again in every case: a node signs for its HTTPS caller, who may have left. A new id for each `hold add`: it mends only holds.
- **Tests.** `LateOrdersTest`, `LateCommandsTest`.
- **Cost.** One more round trip for each order. Of two different orders about one thing at once, one is refused.
- **An earlier release's command** names no entry, and a second model tester ended a hold with it. Judging its orders by their dates worked only with a right clock, and is gone.
  That command already signs an order again, with the directory's time, when it hears that it has expired. So at level 5 its first try is always refused so, and the renewal
  counts as made at that refusal (`LateOrders`). An interrupted command renews nothing. The cost is a line in `audit` that wrongly blames the clocks.
- **`hold release`** gave no order if it saw no hold, so it could not call off a `hold add`. It now releases a hold that cannot exist.
- **Below level 5,** `hold add` now always places a hold with a new id, which a late release does not name (`LateCommandsTest.norBelowTheFifthLevel`). Each repeat there counts against a tenant's 1,000 holds.
  Every order about a tenant's rules also takes the first free id of a series that follows from the tenant's name (`OrderTurns`). A later order thus takes the id of one that is held up, and every release applies an id once.
  That needs no clock. A command that is still running takes the next id, and its exit code says so. It costs two round trips for each earlier order of the series. Freezes and quotas can come from provisioners, whose ids are their own, and the roster and the archive go by the ids of their orders.
- **Left: other orders below level 5, and any of an earlier command.** **The nodes cannot mend it.** The way back needs every node to apply a log as `66bfdd3c` does, and that release applies a late order. So only the leader could stop one,
  by not appending it. But the leader may run `66bfdd3c`, and a new one sees only the order's bytes. Those of a late order from a fast clock equal those of a timely one from a right clock.
  `cluster upgrade` ends this. `LateOrdersTest` has the expected failure.
