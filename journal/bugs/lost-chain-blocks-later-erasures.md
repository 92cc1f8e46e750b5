# A lost chain kept every later erasure from being gone

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** The store lost a trimmed volume's chain for good. Each purge failed, and named no object that could be given up. If the chain had a removal, the purge deleted nothing at all.
- **Cause.** Only the chain proves an edition, and only it says which tenants have removals in its volume.
- **Fix.** The purge names the objects that it cannot prove, and passes once they are deleted. Without a chain it looks at every tenant's objects up to there.
- **Test.** `LastLookTest.aLostChainNamesWhatMustBeGivenUpAndKeepsNoOtherVolumeFromBeingPurged`.
- **Left.** The same with [a lost base](lost-base-blocks-every-purge.md) that no purge has passed: later erasures lose their bytes, and stay `hidden`.
