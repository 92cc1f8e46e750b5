# O5: a new client gave up at once on a cluster that was starting

- **Found by.** A model tester, whose part was plain use.
- **How it showed.** `append --timeout 60` exited after 1.5 s with "no seed node answers".
- **Cause.** `Router.hasRoutes` failed any call once every seed had failed.
- **Fix.** A call waits for its deadline. Only an operator's look at the cluster, such as `status`, still gives up at once, as does any call
  whose seeds all show another cluster, authority or protocol.
- **Test.** `FindingTheClusterTest.aNewClientWaitsForAClusterThatIsStarting`.
- **Cost.** A call to a cluster that is not running fails after its timeout, 10 s by default, in place of at once.
