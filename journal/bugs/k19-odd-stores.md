# K19: a store's clock, a store that ignores `Range`, and alarms that outlast their cause

- **Found by.** Two model testers, whose parts were the stores and recorded histories. Each had seen these once. The last was known from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With the store's clock an hour off, large uploads got a bare 403. | The JDK drops the headers of a refusal that comes before the body. | A read of the same name then gives the date. | `S3RepliesTest.aClockIsAllowedForThoughTheFirstRequestIsALargeUpload` |
| A server that ignores `Range` passed the probe, and sound objects were called damaged. | Nothing asked for a 206. | Such a reply is a failure of the store, and the probe reads a range. | `aServerThatIgnoresRangeHasDamagedNothing` |
| One 409 raised an alarm. | It was not tried again within the call. | It is. | `anUploadThatMeetsAnotherIsTriedAgain` |
| "The archive is failing" stayed until a restart. | No alarm of the engine was ever withdrawn. | This one is, once no work fails. | `FailingStoreTest.theAlarmOfAnOutageEndsWithIt` |
| A restored node that first started after the archive had moved looked in the old place, and did not start. | It fetched its heads before it had any peer. | The running node fetches them, as it does damaged ones. | `ArchiveProceduresTest.anArchiveIsSetMovedAndRestoredFrom` |

- **Cost.** One more request after a bare 403. A restored node that cannot reach the store now starts and raises an alarm, and appends need the store until it has its heads.
