# K17: undercounted pages, wide groups and a hanging importer

- **Found by.** A model, by reading the code.
- **How it showed.** Each was shown by its test, and none on a cluster. A cached page of long, similar stream names took over 30 times its
  stored size, and counted as 3. A group's roster outgrew an event's metadata: at 12,300 shards, or at 8,000 with many workers.
  `Importer.finish` on an I/O thread waited for replies that only that thread could take.
- **Cause.** A fixed factor for pages whose keys share prefixes; no limit on a group's width; no guard on that wait.
- **Fix.** A decoded page says how large it is. A group takes a worker only if the roster has room for it, and a feed of over 12,000 shards
  is refused as `too_large`. An importer throws `IllegalStateException` there, as other blocking calls do.
- **Test.** `TablePageTest`, `WorkerTest.aRosterFitsInAnEventsMetadataAndAWiderFeedIsRefused` and
  `HawserClientTest.anImporterRefusesToWaitOnAnIoThread`.
- **Cost.** The archive's cache holds fewer pages of short rows.
