# A second search could shorten a set-aside file

- **Found by.** A model, by reading the code. Its test then showed it.
- **How it showed.** A file's name follows from the log's last entry. After a trim, a second recovery's search wrote fewer events under the same name.
- **Fix.** A file with other contents gets another name.
- **Test.** `SetAsideTest.aShorterFileOfTheSameNameReplacesNoEarlierOne`.
- **Cost.** Two files may have the same events.
