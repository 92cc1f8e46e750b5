# A late save of a position by the Java client undid a reset

- **Found by.** A model tester, whose part was the clients. It had been an untried lead.
- **How it showed.** `positions.save(name, cursor)` ended as unknown, its repeat succeeded, and an operator reset the position. The first try then arrived, and the replay was skipped.
- **Cause.** Only a save with an expected version kept its id for the repeat, and that is the kind which needs no protection.
- **Fix.** Every unsettled save keeps its id. The next save takes that id even with another cursor, so that the late copy is refused. If the first is stored after all, the next takes a new id.
- **What failed.** The first fix sent the unsettled save again before the next one. A model tester of the fix reset the position in between, and that undid the reset.
- **A hole in that fix.** Another model tester's next save named a version, and so drew its own id. Any next save now takes the id, in both clients, and a refused one gives it back.
- **Tests.** `LostPlacesTest.aSaveThatArrivesLateDoesNotUndoAReset`, `theSaveAfterAnUnknownOneAndAResetIsStoredAsItIs`.
- **Limit.** A save whose outcome is still unknown when the reset is made may land after it, as any unknown write may. An expected version prevents that.
- **The same in TypeScript.** Its tries shared an id, but a caller's repeat drew a new one. The next save now goes first under each unsettled id, and then under its own, since a reply
  does not say whether it was a duplicate. That costs one more request after an unknown save (`outcomes.test.js`, which failed before).
