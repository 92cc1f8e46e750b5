# E3: a reader that began at the end skipped events after a restore

- **Found by.** A model tester, whose part was faults over time.
- **How it showed.** A restore lost a position. `read --position P --start end --accept-loss` took it for a new one, and printed nothing. A group that starts at the end did the same.
- **Cause.** A lost position and one that was never saved look alike.
- **Fix.** `Positions.startAtEnd` asks whether the position's shard has lost anything. If it has, and the feed has events that the end would skip, it refuses. With the loss accepted,
  it starts at that shard's first cut, and at the start of the others, since nothing says where the reader was in those.
- **Test.** `LostPlacesTest.aGroupThatMayHaveBeenLostDoesNotBeginAtTheEndAgain`.
- **Cost.** On such a shard, a new name that is to start at the end must be created by a reset first, for ever. A time limit on that would bring the skip back for a reader that runs seldom.
- **Limit.** A program that loads a position itself, and then asks for a page with `start=end`, has to make that choice itself.
