# `keys rotate` gave up before its timeout

- **Found by.** Torture's `moves`, seed 2702, once on four busy cores: "no majority of the directory's members agrees on its log".
- **Cause.** By reading; that run was not repeated. To follow a retirement, the command asks the directory's members for a position, for 10 s. The loop that outlasts an outage caught only the command's own failures, and this one was the client's.
- **Fix.** The loop outlasts both. `node remove` asked the same question outside any such loop, and now uses it too.
- **Test.** `DeadlineTest.aWaitOutlastsAFailureOfTheClientToo`.
- **Cost.** None.
