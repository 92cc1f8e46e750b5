# `import --ignore metadata` stored the metadata

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** The command exited 0, and HTTP gave 200, with the field stored for good.
- **Cause.** `EventLines` used the names only to accept fields that it did not know.
- **Fix.** Any named field is left out. A line that then lacks a required one is refused.
- **Test.** `ImportAndListTest.anIgnoredFieldIsLeftOutThoughAnEventCouldHaveIt`.
- **Cost.** None.
