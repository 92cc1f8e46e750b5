# Y5: a leader kept shards that it could not send, and `status` said healthy

- **Found by.** A model tester, whose part was sites and networks. Its script passed only on quiet cores.
- **How it showed.** A far leader with a lossy link failed appends, and kept its shards.
- **Cause.** By reading: a node is slow only beside its peers, and on busy cores they are slow too. `status` had no finding for a delay by itself.
- **Fix.** A leader whose lasting delay is over 2 s says so among its alarms in `status`, for as long as that holds. When it hands over is unchanged.
- **Test.** `BalanceTest.aLeaderThatKeepsShardsWhichItCannotSendSaysSo`, in which every link is too narrow. It fails without the fix.
- **Not shown.** The script failed in none of six runs before this fix, on cores that were 3 to 12% idle, with each of its networks. So the finding has been seen only in the simulator.
