# H12: reads of a sound archive threw their work away

**Found by** model testers of a record against the promises (`history/quiet-feed-never-passes-archived-neighbour`) and of stores (`stores/import-again-after-trim`).

**Showed as** calls that never ended at 150 ms a call to the store: a quiet tenant's feed behind a neighbour's history, and a retry or a second import of 1,000 trimmed events. Nodes also said that the archive was failing.

**Cause.** A reader of the archive is given up after eight failure timeouts, and is meant to yield after one. `Pages.feed` looked at the time only at the tenant's own entries, and `Overlap` never did. The next try began again.

**Fix.**
- Both ask `isSlow` at every entry.
- A comparison goes on in slices. At the deadline it is refused as before, and its progress, a few numbers, waits for the same append in the same term (`UnfinishedOverlaps`).
- `Importer` sends an eighth as many events after such a refusal or an unknown outcome, so that it sees progress within its patience.

**Rejected.** Letting the comparison run on after its caller has gone: each retry would have started one more beside it.

**Tests.** `SlowArchiveTest`. A simulated read's clock now shows the time that its calls took. Counting a request's calls to the store did not work, since the node's own work is counted too.
The importer's part is shown only by the script, which took 207 s with the default input and 18 s with `SPREAD=1`. Both scripts' controls pass.

**Cost.** A feed tests one more field for each entry that it passes.

**Replaced check.** With that clock, pages in the simulator end early as the manual says, and `ReadYourWrites` failed archive seed 3: it knew only of pages that end by size.
It now also takes a short page from a read that has itself waited a failure timeout for the store. It checks `next` too, for every page, which it did not before.
