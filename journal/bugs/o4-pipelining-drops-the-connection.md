# O4: more than 128 pipelined requests dropped the connection

- **Found by.** A model tester, whose part was a messy network.
- **How it showed.** Of 300 pipelined appends 66 were answered, and the connection closed with no reason.
- **Cause.** Netty's `HttpServerCodec` throws past a depth of 128 by default.
- **Fix.** No limit on depth. A connection already stops reading while a request waits, and pays for those that wait from `buffers`.
- **Test.** `ConnectionTest.hundredsOfPipelinedAppendsAreAllAnswered`.
- **Cost.** None.
