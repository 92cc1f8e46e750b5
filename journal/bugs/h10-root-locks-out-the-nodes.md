# H10: root's command locked the nodes out of their archive

- **Found by.** A model tester, who followed up a review of the code.
- **How it showed.** After root's `archive set`, `cluster init` or `cluster restore`, nodes that ran as another user could archive nothing.
- **Cause.** `FolderStore` made folders as its caller, with mode 0755.
- **Fix.** What root or another user makes there takes the owner, group and mode of the folder that it is in, as far as the system allows.
- **Test.** `FolderStoreTest.whatAnOperatorMakesBelongsToTheFoldersOwner`, which shows the bug only when run as root, as CI is.
- **Cost.** Two more calls to the file system for each object.
