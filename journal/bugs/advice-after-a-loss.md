# Three gaps in the advice after lost disks

- **Found by.** A model tester, whose part was the recoveries.

| How it showed | Cause | Fix |
|---|---|---|
| Two of three disks were lost, the third member was only down, and a former member had an old copy. `status` named only `--accept-loss`, which lost events that the third had. | The advice for a [recall](put-back-across-a-move.md) returned before the usual first steps. | It first says to start members and put disks back. `ClusterDiagnosisTest.aFormerMembersCopyComesAfterAMemberThatIsOnlyDown` |
| A node was down while [the bundles were taken back](accept-loss-behind-the-bundles.md). Emptying it, as its alarm said, did not help. | Its bundle kept the lost base and pin. | The alarm names them. The node cannot drop them on its peers' word, since that is what a pin guards against. |
| A Java client that ran through a put-back refused tenants that it had not yet looked up. | It takes no older directory than it has seen, and cannot tell a put-back from a stale majority. | The manual's steps restart clients, as those of a restore do. |

- **Cost.** None. The last two remain steps by hand, and have no test of their own.
