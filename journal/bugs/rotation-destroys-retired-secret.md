# A rotation destroyed the secret in a `.retired` file

- **Found by.** A model tester, whose part was the operator's commands.
- **How it showed.** After a put-back, the `.retired` file was the admin profile, as the manual says. The lost rotation was repeated, and no file had the old authority any more. The backup could never be operated again.
- **Cause.** The secret was not saved because its file existed, and that file was the profile that the command then rewrote.
- **Fix.** A file counts only if it is not the profile, and has the secret. Otherwise the next of `NAME-2.retired`, `NAME-3.retired` and so on is written.
- **Test.** `RetiredFileTest`.
- **Cost.** None.
