# L18: a pipelined append that got 504 committed after the later ones

- **Found by.** A model tester, whose part was a messy network.
- **How it showed.** Nine appends were pipelined to a node that had just been cut off. The first got 504 and the rest 201, and the stream
  ended as 2 to 9, then 1.
- **Cause.** `Connection.respond` served the next request after a 504, while the forwarded append could still arrive.
- **Fix.** A 504 ends its connection. Whatever was pipelined behind a last reply is read and dropped for a few seconds, since closing on
  unread input could destroy that reply.
- **Test.** `ConnectionTest.nothingThatWasPipelinedBehindAnUnknownOutcomeIsServed`.
- **Cost.** A handshake after each 504.
