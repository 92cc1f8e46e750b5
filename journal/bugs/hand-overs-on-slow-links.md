# Hand-overs on slow links never ended, or cost elections

## A leader that is leaving

- **Found by.** A model's reading. The simulator then showed it.
- **How it showed.** With a round trip of 500 ms and 50 appends a second, a move that takes the leader out of its shard never ended.
- **Cause.** A hand-over waits for the appends under way, and gave up after 300 ms. Each new try met new appends.
- **Fix.** A leader that is moving out doubles that wait with each try, up to 4.8 s. Its successor's last delay would not do as the bound, since the commit waits for others too.
- **Test.** `SlowMembersTest.aLeaderThatIsLeavingHandsOverThoughEveryAckIsSlow`.
- **Cost.** Appends are held for as long as the acks take, once for each such move.

## A successor beyond one slow link

- **Found by.** A model, in the nodes' logs of torture's `frames-in-flight` (seed 20270202, 32 cores), where half of the links are slowed.
- **How it showed.** About every 6 s a stand-in handed some 50 shards home, and a second later was itself elected for them again. Appends to them took up to 5 s meanwhile.
- **Cause.** A node is slow only if most of its links are, so the home counted as well. An idle shard has nothing under way, so its leader resigned at once. The other members waited 300 ms for a successor that had yet to hear, and then stood.
- **Fix.** `Balancer` goes by the round trip of that one link. Over 300 ms it hands nothing over by choice, and a leader that must go prefers a closer member.
- **Tests.** `SlowMembersTest.aShardIsNotHandedHomeOverASlowLink` and `aLeaderThatMustGoPassesOverAnHeirBeyondASlowLink`.
- **Cost.** Shards stay with their stand-in while that link is slow.
