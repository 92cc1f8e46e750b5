# A short spell of fast clocks expired events early

- **Found by.** A model, by reading; shown in the simulator.
- **How it showed.** All clocks jumped a day ahead, and within seconds every event that was younger than its retention had expired.
- **Cause.** Members believed their wall clocks at once.
- **Fix.** For an expiry, a member goes by the slowest setting that its clock has had in the last thirty-second of the age, or day (`ClockJumps`).
- **Rejected.** A stopwatch that always runs. Downtime would add no age, and idle shards would write for ever.
- **Test.** `WrongClocksTest.aShortSpellOfFastClocksExpiresNothing`; planted as `believe-a-clock-that-jumps`.
- **What a model tester broke.** The doubt counted from the last look at the old setting, so a pause used it up. It now counts from the first sight of the jump.
  And slow clocks dated a quiet shard's mark in the past, so its events expired once they were set right. A leader whose clock has jumped back now makes no mark for an hour, and runs the stopwatch (`norDoesOneThatPausedNodesWakeTo`, `norDoesAShortSpellOfSlowClocksOnAQuietShard`).
  Clocks that stay slow for longer, or are slow when the leader starts, can still do that. No test shows those two.
- **Cost.** After a suspension, or when a slow clock is set right, expiry is late by up to that long.
- **Left** (`butOneThatLastsOrSpansARestartDoes`). To a node, a jump that lasts is a suspension, and one across a restart is an outage. Events must expire after those.
