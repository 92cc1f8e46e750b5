# D4: nodes trimmed on an old reading

- **Found by.** A model tester, whose part was the admitted limits.
- **How it showed.** A bit of a volume flipped 140 s after it was archived. All three members still had the event, and all trimmed it.
- **Cause.** `ReadBackIndex` believed a first reading for up to an hour, a second one for ever, and another member's as its own.
- **Fix.** Every trim begins with the node's own reading, in the same job (`TrimReading`). The second pass and its ages are gone. The index now only says what a new member may skip.
  `node remove` counts no reading either.
- **Rejected.** A shorter age: a node that is short of CPU would never trim in time. Trimming whole volumes only: a small retention would keep nothing.
- **Tests.** `FreshEvidenceTest.aTrimReadsAgainWhatWasSoundMinutesAgo` and `andTheRestOfAVolumeThatItHasTrimmedInPart`; `LastKeeperTest`, without its restarts. Planted as `trim-on-an-old-reading`.
- **Cost.** Each member fetches each volume, where one did, and again for each trim that takes a part of it. To limit that, a trim goes on to its volume's end, by up to a quarter of the retention.
  With five replicas that is at least 9 bytes fetched for each archived, where it was 5. That is calculated, and was not timed. A running node that has trimmed less than its peers must be drained before its removal.
- **What else it showed.** [A full disk can spend its last reserve](full-disk-spends-its-last-reserve.md).
