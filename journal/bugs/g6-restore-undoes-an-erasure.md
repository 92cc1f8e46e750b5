# G6: a restore undid an acknowledged erasure

- **Found by.** A model tester, whose part was the known issues.
- **How it showed.** The stream read again, and `erasure list` was empty.
- **Cause.** Nothing archived an erasure before the hour was up.
- **Fix.** The leader answers an erasure, or its repeat, only after a flush (`RemovalFlushes`). That covers HTTPS and Java as well as the command.
- **Tests.** `RemovalOrdersTest.anErasureIsArchivedBeforeItIsAcknowledged`.
- **Cost.** Up to one small volume for each erasure; those that wait together share one. The added time was not measured. While the store is down, the stream is hidden and the outcome is unknown.
