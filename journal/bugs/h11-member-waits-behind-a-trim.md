# H11: a restarted member waited behind a trim

- **Found by.** A model tester, who checked recorded histories against the promises.
- **How it showed.** A member that needed a base did not count for 45 s, while its node read the directory's objects one by one.
- **Cause.** Bases and trims shared one queue, with one place on a small node. A shard with a trim in that queue also dropped its offers.
- **Fix.** Offers have a lane of their own with four places, and there is a thread for every place. They wait for a sweep of old heads only when no trim does.
- **Test.** `FailingStoreTest.aMemberThatWaitsForABaseDoesNotWaitForATrim`. In the tester's script the member now counted after 15 s, in one run on two cores.
- **Cost.** Up to 20 threads for archive work in place of 2, and more objects of heads in memory at once.
