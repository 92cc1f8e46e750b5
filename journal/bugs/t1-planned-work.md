# T1: torture excused most calls that failed during planned work

- **Found by.** Models' reading of the checks.
- **How it showed.** "No copy makes an append fail" judged only the Java client's appends, during moves, drains, additions and rotations. It exempted reads,
  HTTPS, removals, repairs, the large scenarios, every `overloaded`, and any call that outlasted its step.
- **Fix.** A step records when only planned work is under way (`Line.Planned`), and the next fault waits for the calls that began meanwhile. `PlannedWorkRules` judges appends
  and reads, through Java and HTTPS. `overloaded` passes only if the rig itself found the machine full (`MachineWatch`), and the work did not fill it.
  [The manual](../../docs/internals/torture.md#planned-work) lists what is still not judged, and why.
- **What then failed.** [An HTTPS append got 504 although its leader answered](https-504-with-no-fault.md), and [so did those that a rotating node passed on](rotation-cuts-forwarded-appends.md).
- **A wrong turn.** After the first of these, any 504 passed on a full machine, since a starved leader is deposed. That hid the second. It now passes only if the work saw an election.
- **Narrowed again.** All HTTPS was excused during `evict`, and at a node for all of its joining, draining or return. Now a node is judged from when `/readyz` passes until its removal is ordered.
  An eviction excuses only an append's unknown outcome, until every member has heard. Nothing then failed: 104,215 calls beside seven evictions, two retirements, three repairs and nine additions,
  on four cores (seeds 20270401 and 20270402). None needed that excuse; it stays because the leader's keys end at once, and a write under way may be unknown. A node that was judged before it was ready refused, rightly.
- **Why the last excuse stays.** To remove it, a removal would have to wait for the leader's answers, which P9 forbids for an untrusted node, or the log would have to say which request wrote an event.
  Otherwise the node must guess, which was [L17](l17-first-append-called-duplicate.md). That reason does not cover a node that waits out its 5 s, so such a 504 is now judged.
- **Test.** The cases of `Rule.DISTURBED` in `CheckerTest`. `TortureTest` requires that some calls were judged.
- **Cost.** An HTTPS call of the rig waits 10 s, not 4, so that a node's own 5 s end first.
