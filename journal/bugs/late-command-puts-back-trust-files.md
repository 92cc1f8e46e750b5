# A slow command put back trust files that took a revoked key

- **Found by.** A model tester, whose part was access and keys. `b6150dae` has it too.
- **How it showed.** A rotation was paused as it wrote `ca.pem`, and `keys revoke` ran to its end. The rotation went on, and the file accepted the revoked key again.
- **Cause.** The files beside the admin profile were written from a look at the directory, with no turn.
- **Fix.** The look and the writing take the profile's turn. `trust export` takes none, since its operator names the folder and the moment.
- **Test.** `RotationTest.theTrustFilesAreWrittenFromALookThatNoOtherCommandCanOvertake`.
- **Cost.** A command that is paused there holds up others that use the same profile.
