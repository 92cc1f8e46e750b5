# L24: npm's `eventsource` missed events after `start=end`

- **Found by.** A model tester, whose part was plain use.
- **How it showed.** A reader that had had no event yet reconnected after a restart with no `Last-Event-ID`, and so began at the new end.
- **Cause.** The first message had an id and no `data` line. The standard keeps such an id, and that package drops it.
- **Fix.** The message has an empty `data` line, and the name `start`, which keeps it from `onmessage`.
- **Test.** `ResumeTest.anEventStreamThatStartsAtTheEndSaysWhereThatIs`.
- **Cost.** A reader of one's own that takes every `data` line for an event must pass over an empty one.
