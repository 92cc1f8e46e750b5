# The cost of archiving

**Problem.** Archiving may take 15% of capacity. On one-core nodes it took 25 to 32% more CPU for each append.

In a profile, over half of the archive's threads' time was in calls to the AWS SDK's client. A volume needs about 60 requests, which are too few
for the JIT, so the client's many stages were interpreted. Requests are now signed by the SDK's signer and sent by the JDK's `HttpURLConnection`.
