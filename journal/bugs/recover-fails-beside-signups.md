# `keys recover` revoked nothing while a provisioner gave orders

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** With 40,000 tenants and five signups a second, every run said that no majority agreed, and the stolen admin key went on reading.
- **Cause.** It fetched each member's whole lists in turn, and needed them equal. They grew in between. A thief's own provisioner could do that on purpose.
- **Fix.** Grants and orders are compared up to the order that ended the old authority's. Credentials that a provisioner can revoke are not compared: one is in force on any
  member's word, and goes only if a majority shows its grant. After revoking a provisioner, the command looks again up to that order.
- **Test.** `StolenAuthorityTest.provisionersThatGoOnOrderingDoNotHoldARecoveryUp`, which gives orders between any two members' answers. Its first version also made 16
  authorities, and timed out because the provisioners' profiles survive only 15.
- **Cost.** None. `tenant list`, `credential list` and `audit` can still warn, truly, that no majority confirmed a list that is growing.
