# A rotation gave 504 to the HTTPS appends that the node was passing on

- **Found by.** Torture, once a model's check of the changed tests had narrowed an excuse of [T1](t1-planned-work.md): seeds 20270301 and 20270302, on five busy cores.
- **How it showed.** With no fault and no election, appends with ids of their own got "the events are saved, by this request or by an earlier one". Sixteen callers
  at one node of four got 13 such replies in three rotations of its key, some in each, and none in 18 rotations of the other nodes' keys.
- **Cause.** A node asks its callers to move to its new key, but kept its own connections to its peers' client ports, which showed the old one. The peers hung up when
  that was retired. Each lost append was sent again and recognised, and since [L17](l17-first-append-called-duplicate.md) a node answers that with 504.
- **Wrong guesses.** That a starved node missed the second in which it must move to a peer's new key. That a feed which waits on an old socket ends the new one too; eight followers beside those callers showed nothing of it.
- **Fix.** A connection is renewed once the client's own certificate has changed, as it is when its keys are worn.
- **Test.** `RenewalTest.aServerWithANewKeyOfItsOwnDialsAgain`, which fails without the fix. The sixteen callers then got 201 for all 43,030 appends, through six rotations.
- **Cost.** One comparison of references for each request of a client. The handshakes are the same, and come earlier.
- **Left.** Renewal begins at a connection's next request. If that first comes in the instant of the retirement, it can still get 504.
