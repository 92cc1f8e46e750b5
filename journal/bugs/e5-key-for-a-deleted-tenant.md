# E5: a key was made for a deleted tenant

- **Found by.** A model tester, whose part was the known issues.
- **How it showed.** `credential create` exited with 0, and the key got 410.
- **Cause.** Accounts knew nothing of deletions.
- **Fix.** The directory refuses it from level 5.
- **Tests.** `LateOrdersTest.noKeyIsMadeForADeletedTenant`.
