# D2: a member that was far behind counted as a copy

- **Found by.** A model tester, whose part was outages and the operator's commands.
- **How it showed.** After an interrupted recovery, `node remove` took the only node that had the log, and 100 of 150 events were lost. `safe-to-stop` also counted a member that had 400 MB left to copy.
- **Cause.** Reports are of different moments, so a member less than 10,000 entries behind was called level. And a recovery's founders are vouched for while their logs are still empty.
- **Fix.** `Verdict` gives each member one answer, and only `HAS` counts. The mark is the furthest commit in the first round of reports. A member that trails it is asked again at once, and again after half a second,
  and the mark stays where it was. So no allowance is needed. With no leader, the mark is the longest log. A member that is only vouched for is unknown, which also covers founders whose source is silent.
- **Not built.** Reports carry no hash. A recovered member has a committed seat in its leader's history, and commits only by matching hashes, so its index names one entry. Nodes of the release before can be judged in the same way.
- **Tests.** `ClusterDiagnosisTest.aMemberCountsOnlyOnceItHasAllThatWasCommittedAtTheFirstLook` and `aRecoverysFoundersAreNoCopiesWhileTheirSourceIsSilent`. Planted as `count-a-member-that-trails`, which `sim/run --recover` finds.
- **Cost.** Under load, a look at the cluster asks most nodes twice. While any member trails, it takes half a second longer. [A command that waits keeps its mark for 10 s](removal-beside-members-that-trail.md).
