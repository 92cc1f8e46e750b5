# A rotation that ended late put a retired root back in the profile

- **Found by.** A model's reading of two overlapping rotations. It was shown with real nodes in one process.
- **How it showed.** One run was held up just before it edited the profile, while another made a whole rotation. The profile then trusted only the retired authority.
- **Cause.** `AuthorityChange.finish` chose the root before it had its turn at the file.
- **Fix.** In its turn it leaves a profile that already trusts a later authority.
- **Not found.** The reading found no order of steps and crashes that loses a secret: each is saved before it is published, and kept as `.retired` before it is dropped.
- **Test.** `RotationTest.aRunThatEndsAfterTheNextRotationLeavesTheProfileWithTheNewAuthority`.
- **Cost.** None.
