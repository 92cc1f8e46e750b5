# D14: the Kafka sink committed offsets of records that it never stored

- **Found by.** A model tester, whose part was the connectors.
- **How it showed.** With `RegexRouter`, and rebalances while Hawser took no writes, up to 38,740 of 48,000 records were missing, or were stored out of order.
- **Cause.** The task held earlier deliveries, and handed the last back with a `RetriableException`. At a rebalance Connect clears its pending delivery by the transformed topic's
  name, so it kept that one, and offered it ahead of the earlier records.
- **Fix.** The task takes every delivery, and pauses its partitions while it is behind. It commits the lowest offset that it holds or has dropped. Each `put` works for about a
  second, which also lets a stopped sink stop.
- **Rejected.** Committing the lowest held offset alone, which leaves the wrong order.
- **Tests.** `SinkIT.renamedRecordsKeepTheirOrderThroughRebalancesWhileHawserTakesNone`, `aSinkThatAQuotaHoldsBackStopsWhenItIsTold`, and `BatcherTest`.
- **Cost.** Not timed.
- **What a second tester broke.** A model tester of this fix had a partition leave a task and come back idle. The task then committed the offset that it had dropped, over a newer one. It now commits nothing of such a
  partition until records of it come again (`BatcherTest.nothingIsCommittedOfADroppedPartitionUntilItComesAgain`).
