# After an abandoned move, commands called running nodes down

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** `node address` left two moves waiting in an outage, and the nodes then went back. `status` said that they refused connections at addresses where they listened, and blamed a firewall.
- **Cause.** Commands dial a waiting move's address, and failures name the recorded one.
- **Fix.** A waiting move lapses while the node shows its certificate at the old address, and not at the new one. So `node address` does not record it with another node's, either. Each command first says which moves it follows.
- **Test.** `NodeAddressTest.aMoveThatWasGivenUpIsNeitherFollowedNorRecorded`.
- **Cost.** While moves wait, each command first dials them, for up to 6 s if neither address answers.
- **What went wrong.** The first rule asked only which address takes connections, so an abandoned swap never lapsed.
