# The client errors of `torture --s3`

- **Found by.** An earlier run, with 13 errors that nobody traced. Its history is gone, so a model ran two more on four cores, and traced each error of those.
- **Every node down.** `--scenario archive --s3`, seed 20270202: 625, all in `kill-all`. The rig starts five nodes at a time, the sixth was up after 10 s, and shards wait for every member. `vouch` is alike.
- **After `hung-store`.** Seed 20270403: 28 retries of old events got "this needs the archive", the last 18 s after the store's 2 s of hanging. Seven began during `revoke`, which is planned work.
- **Cause.** A call that the store never answers keeps one of its node's 16 readers until the call's own 30 s are over, though its request is refused after 5. That the 16 were all taken is from reading;
  every node logged its calls' end at 30 s. It is the time that the manual gives, and no answer was wrong.
- **Fix, of the rig.** It took the fault for over while those calls still hung. Planned work now waits 35 s after the last, and is then judged as before. Other faults still follow at once.
- **Test.** None of its own. The same seed then passed, but only one of its calls met the hang, so that shows little.
- **Left.** A reader could leave its call when its request is given up. That was not tried: more calls would hang at once, and a slow store's late pages would be lost.
