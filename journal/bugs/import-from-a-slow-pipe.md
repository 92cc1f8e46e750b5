# An import from a slow pipe stored nothing, or gave up too soon

- **Found by.** A model, by reading the code. Its test then showed it.
- **How it showed.** `import -` stored no line, and named no bad one, until 24 MiB had come or the pipe had closed. An `Importer` whose
  caller paused between two passing refusals said that nothing could be stored for its whole patience.
- **Cause.** Lines were read ahead and gathered by size alone. Patience went by the clock, though nothing is sent again during a caller's
  pause.
- **Fix.** After each second of waiting for input (`SlowInput`), what has come is stored. Patience counts only the time spent waiting for
  answers. A first version of `SlowInput` gave its last bytes again after a wait; the test caught that.
- **Test.** `UnevenWorkTest.anImportStoresWhatHasComeWhileItsPipePauses` and `ImporterTest.aPauseOfItsCallerSpendsNoPatience`.
- **Cost.** An import from a pipe that is slower than the cluster makes smaller appends, and waits for them once a second. Files are as
  before.
