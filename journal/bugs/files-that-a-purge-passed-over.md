# A purge passed over a spool's file, and over hidden folders

- **Found by.** A model tester, by reading; its part was the operator's tools.
- **How it showed.** In unit tests only. A spool's file that could not be deleted was forgotten. And a purge did not list a hidden folder, such as an interrupted copy leaves. Either could have had removed events at `gone`.
- **Fix.** The spool tries again, and the node fails the purge's call until the file is deleted. The purge lists hidden folders, and names what they hold.
- **Tests.** `TenantVolumesTest.aSpoolIsNotClearedUntilItsFilesAreDeleted`, `ShredderTest.aFolderShowsWhatAnInterruptedUploadLeft`.
