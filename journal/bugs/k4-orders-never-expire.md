# K4: an order that was not taken could be submitted at any later time

**Found by** reading, in an earlier round. `RacingOrdersTest.anOrderThatIsHeldBackExpires` reproduces it.

**Cause.** A node that refuses an order still holds its signed bytes, and nothing in the directory's rules looked at an order's age.

**Fix.** At level 3 the directory refuses an order whose entry is dated more than 10 minutes after the order. The refusal is on the audit list, and the order cannot be offered again.
Provisioners now date their orders too. A founder's orders share an entry with the rise in level, and so still hold at a first start weeks later.

**Rejected.** A deadline in the new `Premise`: every order would first have to learn the cluster's level from a majority, and orders already carry a signed time. A bound on the directory's index: a quiet directory never reaches it.

**What failed.** At first a leader whose clock was 10 minutes fast refused every order, revocations too. A model tester saw that by reading. The refusal now carries the leader's time,
and a signer that is still waiting dates the order again by it. `RacingCommandsTest.aLeaderWhoseClockIsAnHourAheadStillTakesAnOrderOnce`.

**Cost.** With clocks that far apart, each order is on the audit list twice, and the command of `b6150dae` is refused until they are set.

**Left.** Within the 10 minutes a compromised node can still submit the order. A compromised member of the directory that becomes its leader dates the entry itself, which is harm to its own shard.
A Java provisioner of `b6150dae` sends no date, so its orders do not expire.
