# E11, E12, E5 and E7: writers changed order or bytes, and forgot options

- **Found by.** Model testers, whose parts were the connectors, outside systems, calls and time.
- **How it showed, and why.** A TypeScript append that had ended as unknown landed behind 175 later ones, since the client forgot it. A global `toJSON` changed a bigint.
  `skipExpired` and `acceptLoss` held only for a first request. An idle worker threw if it could not leave. Node.js gave up on a distant address after 250 ms. A node told a
  follower of trouble only after 15 s. A printed event lost its line breaks. `atomic` and `batch` did not name the ids that they made.
- **Fix.** The client sends an unknown append again before the next of its stream. A name whose address timed out gets a second for each. A node looks for trouble every second.
  A printed line has the exact text beside the value, and an import refuses the two if they disagree. The others were mended where they were.
- **Tests.** `outcomes.test.js`, `ImportAndListTest.aPrintedLineImportsWithItsLineBreaks` and `EventCommandsTest.aCommandThatCannotPrintNamesTheIdsThatItMade`.
  The distant address and the node that is cut off have no test here yet.
- **Still open.** `openapi.yaml` gives a receipt no fields. Giving it some changes the types that generators make, so `GeneratedClientsIT`'s services must change with it.
- **Cost.** The client keeps an unknown append's events until its stream's next append. An idle event stream wakes once a second.
