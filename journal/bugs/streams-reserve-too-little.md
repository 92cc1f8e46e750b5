# Event streams reserved nothing for ids and line breaks

- **Found by.** A model, by reading the code. Its test then showed it. It did not end a node of 128 MiB.
- **How it showed.** A message's id is a cursor, up to 3.5 KB over 256 shards, and each line break in a payload adds six bytes. A stream
  held up to several times what it had reserved, and sent far more than 48 KiB on one check of its key.
- **Cause.** The reservation and the size of a piece went by the stored event.
- **Fix.** `EventStream.framing` says what a message adds, for both.
- **Test.** `LongCallsTest.aStreamHoldsRoomForAllThatItAddsToItsEvents`.
- **Cost.** A stream scans each JSON payload for line breaks three more times. Streams of wide tenants reach their share sooner.
