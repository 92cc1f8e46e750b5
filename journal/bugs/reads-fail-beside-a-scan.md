# Reads with a short deadline failed beside a scan

- **Found by.** A model tester, whose part was the clients. It came with [the fix for slow links](followers-never-catch-up.md).
- **How it showed.** A client scanned at 100 Mbit/s, and made small reads with a deadline of 2 s. They failed whenever one follower of five was paused.
- **Cause.** While the link was busy, a page waited 3 s for a silent node and 5 s for a slow one, whatever its deadline.
- **Fix.** It waits at most half of its time, and at a silent node half of what is left. A call that was held is looked at again on each tick. Large appends share the rule.
- **Test.** `SlowLinkTest.aReadWithAShortDeadlineIsAskedOfAnotherNodeInTimeThoughPagesKeepArriving`.
- **Cost.** With a deadline under 10 s, a page that needs over half of it on the link is asked for again.
