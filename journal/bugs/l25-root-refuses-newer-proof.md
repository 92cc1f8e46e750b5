# L25: a root refused an honest, newer proof

- **Found by.** A model tester, whose part was the operator's commands.
- **How it showed.** A root was made while a cluster of three had a fourth member. Back at three, with one down, both verifiers refused a fresh receipt: "by fewer nodes than shards have needed".
- **Cause.** `shard-signers` is there to refuse past, smaller generations, and was applied to later ones too. Neither a root nor a proof said which a generation is.
- **Fix.** The attestation dates a generation that needs fewer signers than an earlier one, with the directory version that ordered it. One ordered after the root's version is exempt.
- **Not chosen.** Putting each shard's generation in the root: earlier clients refuse a profile with a new setting, and the roots that auditors hold would stay wrong.
- **Tests.** `RetiredKeysTest.aRootFromWhenShardsWereLargerTakesOnlyTheSmallerGenerationsThatWereOrderedAfterIt`, in both verifiers, and
  `ArchiveVerdictsTest.aDrillPassesForNoOtherClusterAndItsReadersMissNothingOfTheNext`.
- **Cost.** It needs level 3, since the directory's members must sign the same bytes, and a verifier of this release. An earlier verifier passes over the date, but its Java
  decoder takes 256 items, so it refuses the export of a tenant of over 128 shards that have shrunk.

## The same for the directory

- **Found by.** A model that read the first fix.
- **How it showed.** A root was written while the directory was ordered from three nodes to four, and the fourth was paused. With one of the three down, both verifiers refused a fresh receipt.
- **Cause.** They asked as many signers as the newest generation in the root needs, though that was only ordered.
- **Fix.** The bar is that of `directory-generation`, which every root with `directory-members` has, and it applies only to earlier generations.
- **Test.** `RetiredKeysTest.aRootFromWhileTheDirectoryWasGrowingTakesWhatItsHoldersSignLater`, in both verifiers.
- **Cost.** A root from during a growth goes on believing the smaller generation, as one from just before it does.
