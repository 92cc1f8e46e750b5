# K15: a member waited for good when a base ended inside its uncommitted run

- **Found by.** A model's reading of the journal. The simulator then showed it.
- **How it showed.** A member had a run of four entries, of which the next leader kept two. A volume was full at the second, and the others trimmed it. The member never caught up.
- **Cause.** A run is cut only by storing its first part again, which the leader no longer had. And the member held the base's end, so it could not start from that.
  We had thought that another volume must follow, but none is due without an event.
- **Fix.** A volume never ends just before a term's first entry. The member then lacks the base's end, and starts from it.
- **What that uncovered.** Starting from a base whose end falls inside a run broke an invariant, which restarts the node. The invariant looked the entry up in the store after that had taken the base. It now looks before.
- **Test.** `UncommittedRunsTest.aMemberGoesOnThoughThePartThatIsKeptHasBeenTrimmed`, which failed in each way in turn; planted as `volume-ends-before-a-term`.
- **Cost.** A lookup in the index for each stretch of a volume. Under an earlier release's base the member still waits for the next.
