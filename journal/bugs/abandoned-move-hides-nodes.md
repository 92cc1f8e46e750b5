# After an abandoned move, commands called running nodes down

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** `node address` left two moves waiting in an outage, and the nodes then went back. `status` said that they refused connections at addresses where they listened, and blamed a firewall.
- **Cause.** Commands dial a waiting move's address, and failures name the recorded one.
- **Fix.** Each command first says which waiting moves it follows, and which file to correct. It does not try both addresses, and a failure still names the recorded one.
- **Test.** `NodeAddressTest`.
- **Cost.** None.
