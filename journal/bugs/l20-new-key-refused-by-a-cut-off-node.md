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
  place of a refusal.

## Two nodes that were cut off together

- **Found by.** A model tester, whose part was access and keys. Reading had predicted it.
- **How it showed.** For 2 s after the cut, both gave 401 to a new tenant's key.
- **Cause.** Each heard half of its peers, and took the other for a way to the directory until their distance had counted up to 32 hops.
- **Fix.** A node that has not just heard the directory's leader, and has had no news, waits 500 ms and not 200, by when the silence shows. It refuses only if its distance has not grown.
- **A regression.** The first fix waited 900 ms, but clients give a node up after 700. On 40 nodes a model tester's calls for unknown tenants then ran to their deadline.
- **Test.** `CutOffTest.norDoesAPairThatSharesAShard`.
- **Cost.** At such a node, which in a large cluster is most, the refusal of an unknown tenant or of another cluster's key takes 300 ms longer.

## A node that heard of the cut late

- **Found by.** A model's reading of the fix above.
- **How it showed.** In the simulator, a node whose only peer was 500 ms away refused a new key in the first second after both were cut off.
- **Cause.** No wait turns heartbeats into proof, and a longer one is the regression above.
- **Fix.** From level 3 the node asks how far the directory has committed, and refuses only once its copy is that far (`DirectoryReads`).
  The first member of the directory on the way answers by a quorum read, so a deposed leader misleads nobody. Each node on the way has one
  question in flight, for those who came before it was sent.
- **Tests.** `CutOffTest.norDoesANodeBehindASlowPeer` and `anAnswerToAnEarlierQuestionRefusesNoNewKey`, with the planted bugs
  `call-a-new-key-unknown` and `share-an-earlier-question`. `aFloodOfUnknownKeysCostsEachNodeOneQuestionATick` bounds the work.
- **Cost.** Two new messages. A flood of unknown keys costs each member of the directory 20 quorum reads a second. A node that still
  believes in its way to the directory takes up to 1.2 s to say `behind`. A refusal no longer waits 200 or 500 ms. Known keys and tenants never come this way.
- **Still open below level 3,** where no message can ask (`atLevelTwoANodeBehindASlowPeerCallsANewKeyUnknownJustAfterACut`, expected to fail).
  The two fixes above remain for those levels. Without them most nodes there could only say `behind`, and calls for unknown tenants would run to their deadline.

## The status page

- **Found by.** A model, which looked for the same mistake elsewhere.
- **How it showed.** A node that had missed a monitor's key gave it 401 at `/status`.
- **Cause.** The page judged a key by the node's copy alone.
- **Fix.** For a key that is newer than the copy, it waits for the engine's answer, as other calls do.
- **Test.** `HttpClusterTest.theStatusPageCallsAKeyUnknownOnlyIfItsNodeCanKnow`.
