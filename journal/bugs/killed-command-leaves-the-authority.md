# A killed command left the authority's secret in a hidden file

- **Found by.** A model's reading. It was then shown by killing `keys rotate --authority` at its first rename.
- **How it showed.** `.writing-N` beside `admin.authority` held the old and the next secret, and outlived two more rotations. An operator who moved the authority file away would have left it behind.
- **Cause.** Only a node's `keys` folder was ever cleared. An operator's was not, since another command may be writing there.
- **Fix.** `PrivateFiles.replace` locks its temporary file before the first byte, and first deletes those in the folder that have content and no lock. No secret is lost: each is in its real file before it is used.
- **Rejected.** Deleting by age misses a rerun at once. Deleting by the target's name fails a writer that runs beside it.
- **Test.** `PrivateFilesTest`.
- **Cost.** Each such write lists its folder. The file stays until the next write there, such as the rerun, and for good on a file system with no locks.
- **A regression.** The first fix listed the folder at every write. A model tester's `trust refresh` of 6,000 profiles in one folder took 98 s, against 18 s in separate ones.
  A process now lists each folder once (`PrivateFilesTest.aFolderIsListedOnlyForTheFirstOfManyWrites`).
