# A node that was added at level 1 could not go back to `48d06e0`

**Found by** a model tester of the operator's tools.

**Showed as** `unknown setting "https-names"` when the node started on the earlier release, before `cluster upgrade`.

**Cause.** `node add` wrote that line at any level, if the cluster had HTTPS names.

**Fix.** Below level 2 the names go only into the certificate. The line does no more than raise an alarm when they are missing.

**Test.** `StoredFormat2Test.aNodeThatIsAddedAtTheFirstLevelHasNoNewerSetting`.
