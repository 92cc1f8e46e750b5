# K16: the Java client refused appends after an overload had ended

- **Found by.** Models' reading of the journal. It was reproduced in a unit test, and not on real nodes.
- **How it showed.** A minute after an overload, with nothing sent since, the client refused 4,992 of a burst of 5,000. Batches that
  needed three quarters of the node's time lost 19,518 of 30,000 appends in the 8 s after one.
- **Cause.** `AppendBacklog` stopped shedding only in a review, which comes with an append. After a pause that review still counted the
  overload's refusals. It also divided the acknowledgements by the whole time, so an idle node looked slow. The limit fell, and each
  refusal made the node more idle.
- **Fix.** Before each append, shedding stops if nothing was refused for 0.5 s, as the manual says, or nothing has waited for 100 ms.
- **Not changed.** Under Zipf's law, heavy tenants are still refused while the line falls from 300 to 200 ms. That is the documented
  limit, and `underZipfsLawRefusalsEndOnceTheLineIsShort` holds it there.
- **Test.** `AppendBacklogTest.aBurstAfterHalfASecondOfCalmIsLetIn` and `refusedBatchesDoNotKeepAnIdleNodeShed`. Both fail without the fix.
- **Cost.** An overload that pauses for that long is taken for a burst again, so its appends queue for 2 s before any is refused.
