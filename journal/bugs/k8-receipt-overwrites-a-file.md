# K8: `receipt --out` overwrote a file

- **Found by.** A model's reading of the code.
- **How it showed.** `receipt --out FILE` replaced whatever FILE held, such as the only receipt of an event that a restore had lost, or a profile.
- **Cause.** `ReceiptCommand` opened it to truncate, where `export` and `credential create` refuse.
- **Fix.** It refuses a regular file that is not empty. A pipe, a device and a file from `mktemp` still do.
- **Test.** `ArchiveVerdictsTest.aProvenTenantRetiredKeysAndHalfARotationAreEachJudged`.
- **Cost.** A script that renews a receipt in place must delete it first.
