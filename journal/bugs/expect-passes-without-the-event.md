# `--expect` passed without the proved event

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** Beside `--quick` or `--since`, a verify and a restore exited 0, though the object with the event was gone.
- **Cause.** Only the entry's link was compared.
- **Fix.** The volumes that a file proves are read (`CutFinder.damageOf`).
- **Tests.** `OtherPlacesTest`.
- **Cost.** With an export, those are all of its shards' volumes up to its end.
