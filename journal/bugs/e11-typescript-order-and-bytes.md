# E11, E12, E5 and E7: writers changed order or bytes, and forgot options

- **Found by.** Model testers, whose parts were the connectors, outside systems, calls and time.
- **How it showed, and why.** A TypeScript append that had ended as unknown landed behind 175 later ones, since the client forgot it. A global `toJSON` changed a bigint.
  `skipExpired` and `acceptLoss` held only for a first request. An idle worker threw if it could not leave. Node.js gave up on a distant address after 250 ms. A node told a
  follower of trouble only after 15 s. A printed event lost its line breaks. `atomic` and `batch` did not name the ids that they made.
- **Fix.** The client sends an unknown append again before the next of its stream. A name whose address timed out gets a second for each. A node looks for trouble every second.
  A printed line has the exact text beside the value, and an import refuses the two if they disagree. The others were mended where they were.
- **Tests.** `outcomes.test.js`, `ImportAndListTest.aPrintedLineImportsWithItsLineBreaks` and `EventCommandsTest.aCommandThatCannotPrintNamesTheIdsThatItMade`.
  `FeedLeaseTest.aStreamTellsOfTroubleWithoutWaitingForItsHeartbeat` has the node that is cut off. The test of a distant address stands in for Node.js's own timer.
- **Receipts.** `openapi.yaml` gave a receipt no fields, so a generated client could take its numbers for floating point. It has them now (`ManualTest`, `GeneratedClientsIT`).
  A client that is generated anew gets a type for it, and with `typescript-fetch` must save `ReceiptToJSON(receipt)`.
- **Cost.** The client keeps an unknown append's events until its stream's next append. An idle event stream wakes once a second.

## What a second tester broke

A model tester of these fixes found both. Each test was seen to fail without its fix.

- **After a recovery, the kept append overtook the caller's repeats** of the lost events, and left `e1 e2 e6 e3 e4 e5`. `Doubts` now sends it at the version of the client's last success on
  that stream, and gives it up if the stream has become shorter. If the stream is longer, a read with that success's token decides (`outcomes.test.js`). The Java client keeps no
  append, and so has no such mistake.
- **It still went first if the client remembered no success,** or could not read. A first proof said that nothing could help, and a second reader broke it: the first try can carry a condition. Each append now names its shard's history in a header, which earlier nodes ignore.
  The client guesses it, and a refusal gives the right one. An unknown append is sent again only with the name that it had, so the leader refuses it after a recovery, and any late try with it (`outcomes.test.js`, `ImportAndListTest.anAppendOrABatchThatNamesAnotherHistoryIsRefusedWithTheRightName`).
  A wrong guess costs a round trip. At first a refused batch fell apart into single requests, and a model tester's burst of 60,000 appends mostly failed, so it is now sent again as a batch. That happens until a tenant's first success, and for about half of the new streams of one whose shards are in two histories.
  Asking first was rejected, since it costs that for every new stream. So was the importers' guard, which differs for each shard after a power cut.
  Below level 5, and until a put-back's command has run, only the token tells. So it still goes first there if no success is remembered, which `outcomes.test.js` expects ("below level 5, an unknown append goes ahead of the repeats").
  An append whose call is still under way at a recovery goes on in the new history, as one that is called just after it must.
- **An exported event of about 1 MiB of indented JSON did not import,** since `data_text` doubled its line. Above 256 KiB the line has `data_spacing` instead, which is half the data's
  size (`ImportAndListTest.aPrintedLineImportsExactlyHoweverLargeOrPaddedItIs`). Longer lines would not have helped HTTPS, and compression would let a small body fill a node's heap.
  A space at either end of a value is kept too.

## Later finds

A model tester, whose part was the clients, found these. Each test was seen to fail without its fix.

| How it showed | Cause and fix | Test |
|---|---|---|
| A rewritten `ca.pem` stranded a TypeScript client whose seed was down. | `Nodes.renew` forgot the nodes that it had found. They stay, unless all the seeds are new. | `trust.test.js` |
| `dataJson` and `RawJson` lost the white space around a value. | The scanner passed over it, and a body cannot hold it. An append takes `data_text` as an import does, which a node of `66bfdd3c` refuses. | `calls.test.js` |
| A node that had not heard of a new tenant gave 403 for its receipts and exports. | It now forbids only once its directory is shown to be current. A first fix asked other nodes with the caller's key, which passed the test, and gave 401 in the tester's script. | `UnknownTenantTest` |
| In a store's outage, one unknown outcome stopped a trimmed stream's appends. | The read with the last token needed the archive. The client now goes on without it, after one deadline, as with a credential that only writes. | `outcomes.test.js` |
