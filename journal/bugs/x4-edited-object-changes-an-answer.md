# X4: an edited stub or receipt changed an answer

- **Found by.** A model tester, whose part was the guards.
- **How it showed.** A forged stub made a lookup in a kept stream give another event. `hawser verify` passed a receipt with anything after its first 32 MiB.
- **Cause.** The search of an entry for an id did not compare the section's stream. The file was cut in silence.
- **Fix.** Lookups, retries and atomic retries use `EventBatch.placeOf`. `verify` and `--expect` refuse a longer file.
- **Tests.** `ForgedStubsTest`, which covers the shared rule and not each caller; `OtherPlacesTest`.
- **Cost.** None.
- **What went wrong, and what is left.** A stub's keys are still unproved within its own stream.
