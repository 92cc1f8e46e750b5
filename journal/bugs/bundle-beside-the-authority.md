# `node add --out` took the folder with the authority for a bundle

- **Found by.** A model tester, whose part was access and keys. `b6150dae` has it too.
- **How it showed.** The command exited with 0, and said to move that folder to the new node.
- **Cause.** A bundle's folder was refused only if it held a node's keys.
- **Fix.** One with a profile, an authority file or a retired secret is refused too. Other files may stay, since an operator may have put the node's certificate or the store's credentials there.
- **Test.** `RotationTest.noBundleIsMadeBesideTheAuthority`.
- **Cost.** None.
