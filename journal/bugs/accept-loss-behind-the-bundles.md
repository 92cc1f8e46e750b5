# An accepted loss never ended if the bundles were ahead of every disk

- **Found by.** A model tester, whose part was the core.
- **How it showed.** One of three nodes missed some orders, and the other two lost their disks. After the vouch that `status` advised, nothing served, for good.
- **Cause.** A bundle's base and pin outlive its data folder. No delta was left that led to them, so those nodes could not follow the survivor, nor it them.
- **Fix.** `--accept-loss` first asks what the bundles know (`BundleMemory`). Nodes that are ahead of the best copy take its end as their pin, delete their base and restart (`FallBack`), on the authority's word alone. Key floors stay.
  It refuses, and changes nothing, if that copy lacks a retirement, a revocation or a change of authority that a bundle shows, or a move that a replica has made.
- **Wrong guess.** The first version only warned that revocations might be lost. But a base has them, so it would have brought back keys that were known to be revoked.
- **Not chosen.** Going on from the base: the directory's log cannot start from one without an archive, and a pin has no state at all.
- **Tests.** In `cli`'s `LostMajorityTest`: `anAcceptedLossGoesOnFromACopyThatIsBehindTheBundles`, `noLossIsAcceptedThatWouldBringAnEndedKeyBack` and `noAdminKeyAloneTakesABundleBack`.
- **Cost.** Two named calls. After a refusal the ways on are the archive, or editing the bundles by hand. A revocation that no bundle or disk shows is lost unnoticed, as in any accepted loss.
