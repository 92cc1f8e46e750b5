# S7: a race at start left HTTPS sessions open through a revocation

- **Found by.** A model tester, whose part was clients, feeds and groups.
- **How it showed.** A caller came just as the port opened, and the log had a NullPointerException. Connections then stayed open after `keys
  rotate` and `keys revoke`.
- **Cause.** The first caller starts the watch on sessions, and used a field that the constructor had not yet set.
- **Fix.** It takes the listening socket from the caller's own.
- **Test.** `EarlyCallerTest`.
- **Cost.** None.
