# Running `keys recover` again and again shut the admin profile out

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** After ten unfinished runs, the next gave the nodes keys that the profile refused. Once chains of 15 were verified, it took 16 runs.
- **Cause.** Each run publishes an authority, and the profile's root moved only when a rotation finished.
- **Fix.** `Lockout` adds each authority to the profile's roots as it is published. The end of the rotation drops the old ones, as before.
- **Test.** `StolenAuthorityTest.aRecoveryAfterManyUnfinishedRunsKeepsTheProfileAndCertifiesNoKeyFromBefore`.
- **Cost.** None. Other profiles still survive only 15 authorities, and must be replaced after a theft in any case.
