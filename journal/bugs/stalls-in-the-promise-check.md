# Writes seemed to stall for 48 s in the promise check (no bug)

- **Found by.** A model tester, whose part was the writers' fixes, in the testers' rig. Its scenario cuts one node off, pauses another, and freezes a tenant meanwhile.
- **Cause.** The rig takes the longest gap between a tenant's acknowledged probes, and counts the tenant that it has frozen. The freeze waits out the silent nodes, so it lasts about that long.
- **Shown by** the same scenario and seed, on three shared cores. The frozen tenant's gap was 47.2 s, and all 236 probes in it were answered `frozen`. No other tenant's was over 2.9 s.
- **Not traced.** Another tester's run had a gap of 37.9 s. It froze a tenant too, and its record is gone.
