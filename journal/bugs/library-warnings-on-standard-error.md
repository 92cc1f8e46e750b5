# Netty's warnings reached a command's standard error

- **Found by.** A model tester.
- **How it showed.** In a network namespace with only loopback, each command that connects printed two lines about a hardware address. The manual promises one line, for an error.
- **Cause.** Netty logs through `java.util.logging`, whose default is standard error.
- **Fix.** `Main` turns that logger off, except for `node run`, whose standard error is its log.
- **Test.** `HardenedHostIT.aLibrarysWarningIsNotAmongACommandsErrors`.
- **Cost.** None.
