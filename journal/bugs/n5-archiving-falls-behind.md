# N5: disks filled with no fault, since nothing tied appends to archiving

- **Found by.** Model testers, whose parts were disks and strain.
- **How it showed.** With other programs busy on the nodes' cores, 8 MB a second filled disks of 600 MiB in 103 s. Without them, 30 s of large events left 6.5 GB unarchived. No caller was slowed, and there was no alarm.
- **Causes.** The archive's threads ran at `nice` 10, so they gave way to every program on the machine, whatever share the budget gave them. And a node took appends at any rate, whatever it could archive.
- **Fix.** Trims, and archiving that has fallen behind, run at the node's own priority. A leader whose backlog has grown by a sixteenth of what it keeps takes appends at nine tenths of the rate at which it archives, and raises an alarm (`ArchivePace`).
  Callers wait their turns, and are then shed as in any overload. A backlog that gathered in an outage slows nothing while it shrinks.
- **The index.** `Retention` counted only the log and the heads, though the index of small events is larger than their log. It now takes its room from the log, under `local-retention` and under 70% of the disk (`RetentionTest`).
- **Tests.** `ArchivePaceTest`; planted as `appends-outrun-the-archive`. The threads' priority has no test in CI. In the run that showed the bug, the lag now stays under 140 MiB, and no probe is refused.
  One node on two cores, offered events of 1 MB without limit, filled 1,500 MiB in 31 s. It now lasted the 60 s, with a lag of about 200 MiB and once 569. Each was one run.
- **Cost.** A node's lasting rate is now that of its archiving. On a full core, trims compete with callers, in slices of 10 ms. Neither was measured.
- **Limits.** The pace is never under 256 KiB a second, and ends after 20 s without a volume, so a store that is slower than about 1 MB a second counts as down [until the disks are nearly full](trims-fall-behind.md).
- **What it broke.** [A hang](hung-store-slows-appends.md), [a copy, a rotation or a purge](j50-copies-and-rotations-slow-appends.md) got appends refused, and [large appends held up neighbours](large-appends-at-the-pace.md).
