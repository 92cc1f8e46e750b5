# T2: torture took a false "duplicate" over HTTPS

- **Found by.** Models' reading of the checks.
- **How it showed.** Torture could not find [L17](l17-first-append-called-duplicate.md).
- **Cause.** `AppendRules` asked for another attempt behind a duplicate only on a node's client port.
- **Fix.** It now asks over HTTPS too. `HttpLinks` sends each POST once, and a retry is recorded as an attempt of its own. The Java client
  stays exempt, because its manual says that a duplicate can be its own retry.
- **Test.** "a duplicate of nothing over HTTPS" in `CheckerTest`, which fails without the fix.
- **Still open.** The rest of T2: the 30 s of a revocation, vouches, racing orders and forged frames.
