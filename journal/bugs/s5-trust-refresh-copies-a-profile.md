# S5, and part of H4: `trust refresh` wrote stale trust

Found by model testers, whose parts were the operator's commands, and the archive and restore.

| How it showed | Cause | Fix |
|---|---|---|
| Run by an operator who had not made the rotation, it put the retired authority back in a service's profile. | It copied the roots and seeds of the profile that ran it, as did `credential create --out`. | Both take them from the confirmed directory. |
| After a restore it exited 0, and the client could not read: "its routes are older than the profile". | It kept the retirements with the greater version, and a restore moves the version back. | It writes the directory's. It refuses, with exit 1, if that would bring back a key that the file knows as retired. |

- **Test.** `ArchiveVerdictsTest.aProvenTenantRetiredKeysAndHalfARotationAreEachJudged`.
- **Cost.** Seeds that an operator wrote into the admin profile are no longer passed on.
