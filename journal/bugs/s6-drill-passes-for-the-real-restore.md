# S6 and K6: a drill passed for the real restore, and could take production's clients

- **Found by.** A model tester, who followed up suspected losses. K6 was a warning in the manual.
- **How it showed.** A drill and a later restore had the same node ids, key ranks and `trust.root`. The drill's receipt verified against the real root, and its node 4 fenced the real
  one. A profile of production that met a drill went over to it.
- **Cause.** Both signed their nodes with the real authority, and everything else followed from the archive.
- **Fix.** Each era has an authority of its own, published in the order that begins it. Its key follows from the old key and the era's drawn term, so the old backup serves
  for the next restore. Its TLS root is new, and nothing cross-certifies it.
- **Not chosen.** Key epochs from the clock: a drill after the real restore would outrank it. An order of its own for the authority: the old cluster would take that from anyone who read the archive.
- **What stays.** A root from before the drill verifies the drill's proofs. It must, since it verifies those of a real restore, and the two are the same act.
- **Test.** `ArchiveVerdictsTest.aDrillPassesForNoOtherClusterAndItsReadersMissNothingOfTheNext`.
- **Cost.** Clients need `trust refresh` after a restore, and HTTPS callers the new `ca.pem`, as the manual already said; before, old files went on working. An old node no longer stops when it
  meets the new era. The new authority file cannot restore an earlier era. `node add` of `b6150dae` refuses a cluster that this build restored.
