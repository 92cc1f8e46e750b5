# Fingerprints that come from a pipe are read once, and then missed

**Found by** a model developer, reading [J42's fix](j42-a-retired-key-gets-a-new-one.md).

**How it showed.** With `--fingerprints <(ssh ...)`, `node vouch --accept-loss --put-back --old-keys` refused the second node, and asked for the file that it had been given. Nothing was changed.

**Cause.** The command read the file again for each node, and for each step. A pipe is empty the second time.

**Fix.** A run reads each file once. Each call still has a challenge of its own.

**Test.** `PutBackKeysTest.theFingerprintsMayComeFromAPipe`, which failed with that refusal before the fix.
