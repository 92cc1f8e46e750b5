# K18: a new tenant was unusable if the directory lost its quorum just after

- **Found by.** A model, by reading the code.
- **How it showed.** The test shows that a creation returned before the directory had signed a state with the tenant. Java clients and the
  command need that signature, so by reading an outage that began in between kept them from a tenant that they had been told of.
- **Cause.** `Provisioning` waited only for the order's outcome.
- **Fix.** It also waits until it can prove where the new tenant lives. If the outage begins during the creation, it returns the key after
  its timeout: the tenant exists, HTTPS serves it, and no proof can be made without a quorum.
- **Test.** `SignupTest.aNewTenantIsInTheSignedStateByTheTimeItsCreationReturns`.
- **Cost.** Each creation waits for one more commit and a lookup.
