# `archive verify` passed an end that only retired keys had signed

- **Found by.** A model, by reading the code. Its test then showed it.
- **How it showed.** The command printed a caution and exited with 0, for an archive that a restore refuses.
- **Fix.** It fails, unless it has compared the archive with the running cluster.
- **Test.** `ArchiveVerdictsTest`.
- **Cost.** An auditor's check in the seconds after a rotation or a move fails, and must be run again.
