# A node did not start if its output could not be written

- **Found by.** A model tester, who tried to break the fix for closed streams.
- **How it showed.** With its output sent to a log on a full disk, or to a pipe whose reader had gone, `node run` opened its store and exited with 1.
- **Cause.** It prints one line as a command's result, and a result that cannot be written fails the command.
- **Fix.** The line then goes to standard error, and the node runs on. The launcher needs no special case for a node any more.
- **Test.** `NodeRunCommandTest.aNodeServesThoughItsOutputIsFull`.
- **Cost.** None.
