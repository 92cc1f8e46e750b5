# A follower spun for good once its link was fast again

- **Found by.** A model tester, who tried to break the fix for followers on slow links, which caused it.
- **How it showed.** With two nodes paused, a follower of four shards stopped, and its client's one thread for feeds ran in a loop.
- **Cause.** An overdue fetch had every waiting shard watch instead, until none waited. A feed that had become narrow again meanwhile put each back.
- **Fix.** Each is taken once (`Follower.overdue`).
- **Test.** `SlowPagesTest.aFetchThatIsOverdueOnceTheLinkIsFastAgainStopsNothing`.
- **Cost.** None.
