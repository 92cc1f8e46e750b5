# L24: npm's `eventsource` missed events after `start=end`

- **Found by.** A model tester, whose part was plain use.
- **How it showed.** A reader that had had no event yet reconnected after a restart with no `Last-Event-ID`, and so began at the new end.
- **Cause.** The first message had an id and no `data` line. The standard keeps such an id, and that package drops it.
- **Fix.** For a request with `Pragma: no-cache`, which `fetch` adds for an `EventSource`, the message has an empty `data` line, and the
  name `start`, which keeps it from `onmessage`.
- **Tried.** First that message for everybody. A second model tester showed that a reader which parses the data of every message then dies.
  The package's parser keeps an id only beside data, so no one form suits both.
- **Test.** `ResumeTest.anEventStreamThatStartsAtTheEndSaysWhereThatIs`.
- **Cost.** That package over a `fetch` that does not add the header must be given it. A reader of one's own that sends the header must pass
  over the empty line.
