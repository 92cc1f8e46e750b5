# T2: torture took a false "duplicate" over HTTPS

- **Found by.** Models' reading of the checks.
- **How it showed.** Torture could not find [L17](l17-first-append-called-duplicate.md).
- **Cause.** `AppendRules` asked for another attempt behind a duplicate only on a node's client port.
- **Fix.** It now asks over HTTPS too. `HttpLinks` sends each POST once, and a retry is recorded as an attempt of its own. The Java client
  stays exempt, because its manual says that a duplicate can be its own retry.
- **Test.** "a duplicate of nothing over HTTPS" in `CheckerTest`, which fails without the fix.
- **The rest of T2.** A revocation now binds every node once it returns, and `revoke-cut-off` keeps a node cut off past its 30 s. The new faults are `vouch`, `racing-orders`,
  `forged-frames`, `retire` and `evict`, and a run can end with every disk put back. The scenario `operations` has them all.
