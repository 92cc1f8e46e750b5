# O1: a raised quota went on refusing at the old rate

**Found by** a model tester of the operator's commands (`operator/quota-raise-has-no-effect`).

**Showed as** 429 for 500 s after one append of 500 KB under a quota of 1,000 bytes a second, though the quota had been raised to 100 MB.

**Cause.** `Quotas` keeps a tenant's debt as time, priced at the rate of the day.

**Fix.** A raise prices the debt again. A cut does not, or a second's worth at a high rate could stop a tenant for days.

**Test.** `QuotasTest`.
