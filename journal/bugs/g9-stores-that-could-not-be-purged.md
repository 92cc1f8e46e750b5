# G9: a store without versions could not be purged, and a slow one hung the purge

- **Found by.** A model tester of S3 servers.
- **How it showed.** A server answered the listing of versions with 501, so every purge failed. Another sent it a byte at a time, and the purge waited for ever.
- **Cause.** The shredder knew one kind of listing, and was the only caller that did not go through `GuardedStore`.
- **Fix.** A 501 means that there are no versions, so the plain listing serves. A deletion that leaves a delete marker there fails. Each page and each deletion has a deadline.
- **Tests.** `S3RepliesTest.aServerThatHasNoVersionsIsListedPlainly`, `aDeletionThatOnlyHidesAnObjectFails`, `aListingOfVersionsThatHangsEnds`.
- **Cost.** None.
