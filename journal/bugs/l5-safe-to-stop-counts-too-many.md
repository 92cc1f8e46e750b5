# L5: "safe to stop" counted members that could not serve

**Found by** a model tester of the operator's commands.

**Showed as** exit 0 from `node safe-to-stop` and `node remove` beside two members that were cut off or full. Every shard then stopped.

**Cause.** `ClusterStatus.shardsNeeding` asked only whether a replica was recovered and its node undamaged.

**Fix.** `Sparing` has the one rule, for `safe-to-stop`, `cluster restart`, `node remove`, `node address`, `keys revoke` and a drain that shrinks a shard.
A member counts if it is recovered, under 10,000 entries behind, undamaged, not stuck, has room on its disk and uses a key in force. One such member must have working links to enough others for a majority.
The refusal names the members that it did not count, and why.

**What failed.** The first fix still counted a member whose disk hangs, which a model tester of the core showed. `status` had called that cluster healthy, and now warns.
Also at first, a drain straight after a restart was refused, which `ProceduresTest` showed. Commands that give an order now wait up to 10 s for a member that answers and is only catching up or reconnecting.

**Tests.** `ClusterDiagnosisTest.membersThatAreCutOffFullOrFarBehindAreNotCountedOn`, `aNodeWhoseDiskHangsIsAWarningAndIsNotCountedOn` and `aNodeThatStillAnswersWithARevokedKeyIsNotCountedOn`.

**Cost.** While full disks leave a shard no majority, revoking or removing one of its members needs `--force`.
