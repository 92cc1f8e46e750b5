# L20: a node that was cut off called a new key unknown

- **Found by.** A model tester, whose part was clients, feeds and groups.
- **How it showed.** A tenant was created 2 s after one node of five lost its peers. That node gave its key 401, and Java followers ended
  for good.
- **Cause.** After a short wait for the directory, a node said `behind` only if a peer that it heard was ahead. One that heard nobody
  refused.
- **Fix.** It refuses only if it has a path to the directory's leader, and has heard most of its shards' other members since the request
  came (`FailureDetector.isInTouchSince`). The same holds for a tenant that it does not know.
- **Tried.** Always saying `behind`, as named calls do, was rejected: a key of another cluster would be retried for ever.
- **Test.** `CutOffTest.nodesThatAreCutOffDoNotCallANewKeyUnknown`, and the planted bug `call-a-new-key-unknown`.
- **Cost.** While the directory has no leader, an unknown tenant, or a key that claims to be newer than the directory, gets `behind` in
  place of a refusal. By reading, a group of nodes that is cut off with most of its own peers can still refuse wrongly until its distance to
  the directory has counted up to 32 hops, for about 3 s.
