# The event stream of all tenants never told a current reader so

- **Found by.** A model tester, whose part was the core.
- **How it showed.** A reader that was already current got only `: idle`, and never the page with `"more": false` that the reference promises.
- **Cause.** `EventStream` sent an empty page only after one that had said there was more.
- **Fix.** A new stream owes its reader that page too.
- **Test.** `LongCallsTest.andToAReaderThatIsAlreadyCurrent`.
