# A rotation from a fast clock ended HTTPS

- **Found by.** A model tester, whose part was regions and clocks.
- **How it showed.** `keys rotate --all` on a machine three days fast exited with 0, and every HTTPS caller then refused every node.
- **Cause.** The command dates certificates, two days back. Nodes and the Java client check no dates, so nothing in Hawser noticed.
- **Fix.** Before it dates a certificate or a revocation list, the command asks the directory's members for the time, and stops if most answers differ by over a day.
  `status` notes a difference of over a minute. An answer counts only by how far it lies outside the time that the call took.
- **Not chosen.** Dating by the cluster's clock: the nodes could be the wrong ones, and a person should decide. A fixed early start: some clients refuse a certificate that lives over 825 days.
- **What stays.** `cluster init` and `cluster restore` have nobody to ask, and nodes of earlier releases do not answer.
- **Test.** `WrongClockTest`.
