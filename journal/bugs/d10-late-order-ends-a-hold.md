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
- **Left.** Orders below level 5 are never voided. An earlier release's command names no entry, and a second model tester ended a hold with it. So its orders about rules and freezes
  are judged by their dates, which works only while its clock agrees with the cluster's.
