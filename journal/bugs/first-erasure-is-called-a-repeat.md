# A first erasure was called a repeat of no events

- **Found by.** A model tester, whose part was the core. [The wait for the archive](g6-restore-undoes-an-erasure.md) had made it common.
- **How it showed.** While the store hung for 6 s, the only `stream erase` of a stream with events said `duplicate`, and `had_events: false`.
- **Cause.** The first try ended as unknown, and the client's own retry found the stream erased.
- **Fix.** The leader keeps what the first try learnt, and gives it to the first caller whom it answers in that term. Over HTTPS, a repeat that may be the node's own is unknown, as [for appends](l17-first-append-called-duplicate.md).
- **Test.** `RemovalOrdersTest.theFirstToHearOfAnErasureIsNotToldThatItIsARepeat`.
- **Left.** After a change of leader, Java's and the command's own retry can still say `duplicate`, as an append's can.
