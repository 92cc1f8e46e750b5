# An array that was filled again was stored with its later contents

- **Found by.** A model tester, whose part was callers' programs.
- **How it showed.** A writer refilled one array after each `appendAsync`. All 200 appends were acknowledged, and 199 held another's data.
- **Cause.** A request is encoded on an I/O thread, after the call has returned, and again for each retry. Only Javadoc forbade the change.
  `send`, `callAsync` and `Importer.add` had the same fault, and `send` also kept the caller's list.
- **Fix.** The call copies them (`Snapshots`), once it has passed the limits. An importer copies as an event is added, and not again.
  A node that forwards HTTPS owns its arrays, and copies nothing. `Profile` and `ClientOptions` copy their lists.
- **Not chosen.** A copy in `Event`'s constructor would be paid by every node for every event that it decodes, and `data()` would need another.
- **Test.** `HawserClientTest.whatIsSentAndRetriedIsWhatTheCallWasGiven` and `anOperationIsRetriedWithTheBodyThatItWasGiven`.
- **Cost.** One copy of each payload, on the caller's thread.
