# G6: a set-aside file kept erased events, and dropped their erasure

- **Found by.** A model reviewer, and shown by a model tester of the admitted limits.
- **How it showed.** A returning disk had an event and its erasure. After the manual's import of its file, the stream read again.
- **Cause.** The file took every event and no ruling. It also passed over damaged entries in silence.
- **Fix.** It leaves out what any later removal in that log covers (`LaterRemovals`). Erasures and deletions are listed in a file beside it, and a damaged entry raises an alarm.
- **A choice.** A removal past the disk's commit counts. A majority approved it, and its caller was told that it was done or that the outcome was unknown.
- **Tests.** `GivenUpEventsTest.anErasedEventIsNotSetAside` and `SetAsideTest`; planted as `set-aside-keeps-the-erased`.
- **Cost.** A log with removals is read twice. A listed removal is not given again by itself.
