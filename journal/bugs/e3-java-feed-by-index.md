# E3, E5, J28, J29: Java's `feed` call could not page after a put-back, and gave saves of positions

- **Found by.** Model testers, whose parts were the known issues and the newer calls.
- **How it showed.** After a put-back every second page got `lost_in_restore`. Before the recovery had run, an index of the lost log was taken, and skipped events. Pages had `$hawser/position/` events.
- **Cause.** The call sent a bare index, and returned the node's page as it was.
- **Fix.** The client remembers the entry at which each of its last 16,384 pages ended (`PageEnds`), and sends its hash and history. It leaves out reserved streams.
- **Test.** `HawserClientTest.aFeedByIndexLeavesOutSavesAndShowsWhichHistoryItsLastPageWasOf`.
- **Limit.** An index that a program kept across its own restart is still only a number, as [a cursor of 0.1.0](k8-cursor-of-0.1.0-after-a-put-back.md) is, and the same proof holds for it.
  If a page of the same feed and client has since ended at that very number, it is taken for that page's.
