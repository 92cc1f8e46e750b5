# A closed standard stream crashed a command, or moved a position past unprinted events

- **Found by.** A model tester, whose part was the clients, saw the crash. The model that fixed it found the rest.
- **How it showed.** `hawser import - <&-` ended in a segmentation fault. `hawser read t --position p <&- >&-` printed nothing, exited 0, and
  moved the position.
- **Cause.** The JVM's own files took the free descriptors. `import` read the JVM's file of classes as its input, and closed it. A JVM that closes a
  file at descriptor 1 puts `/dev/null` there, which takes every write.
- **Fix.** The launcher fills each closed descriptor first. A command that wants closed input refuses with exit 2. Closed output is opened
  for reading only, so writes fail, except for `node run`. Closed standard error discards.
- **Test.** `BadInputIT.closedStreams`.
- **Cost.** Three subshells at each start.
