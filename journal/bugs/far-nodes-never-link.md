# Nodes with a round trip of over a second never linked

- **Found by.** A model, as a lead. Three real nodes with `failure-timeout=6s` then showed it, with a delay between two of them.
- **How it showed.** At a round trip of 1.2 s the two had not linked after 90 s, so the new cluster took no writes. At 0.8 s they linked.
- **Cause.** `Dialler` gave each TCP connection 1 s, whatever the failure timeout.
- **Fix.** It gives the failure timeout, and at least 1 s. The two then linked at 1.2 s, and took an append with the third node stopped.
- **Test.** `PeerLinksTest.aDialWaitsAsLongAsTheFailureTimeout`.
- **Cost.** None at the default. With a longer timeout, a link that has healed can wait for the kernel's next try, which is within that timeout.
- **Left.** TLS still has 10 s. A client's tunnel through one node to another still has 1 s to connect.
