# L14: a reader skipped events after a restore

Found by model testers: the first in the part of the archive and restore, the second from a review of the code.

| How it showed | Cause | Fix |
|---|---|---|
| A reader of era 1 accepted its loss after a restore with `--era 0`, and never got the ten events between the two cuts. | The directory knows only its own line of eras, so `LostInRestore` named a cut past the place where era 1 had parted. | An era that passes over another skips a number. A lost cursor then goes on from its shard's start. |
| A cursor of 0.1.0 got 410 alone, and 200 beside another reader. | `ReadAhead` judged the cursor itself, and a place with no fingerprint matched anything. | It serves only a place whose fingerprint is in the held page. Every other is the node's to judge. |

- **Not chosen.** Recording where each other era parted would spare the repeats. It needs a new record and a new field of the directory's base, for a case that takes `--era`.
- **Still unseen.** A cursor from a branch that a recovery gave up gets `bad_token` from then on. If it is kept until after a later restore, and is past that cut, it is taken for lost there.
- **Tests.** `ArchiveVerdictsTest.aDrillPassesForNoOtherClusterAndItsReadersMissNothingOfTheNext`, and `ReadAheadTest.aPlaceWithNoFingerprintIsLeftToTheNodeThoughItsPageIsHeld`.
- **Cost.** After a restore that passed over an era, every reader that accepts a loss gets that shard again. A page that is asked for with no fingerprint is not read ahead.
