# S9: at its limit of open files a node went deaf, or exited with 4

**Found by** a model tester of disks and stress (`disks/too-few-descriptors`).

**Showed as** a live process whose ports never answered again, or "check the disk", after 4,300 connections under a limit of 4,096. No key was needed.

**Cause.** The bounds on connections ignored the limit. Netty logged a failed `accept`, logging needed a file, and the error ended the event loop, which nothing watched. The store took any I/O error for a failed disk.

**Fix.**
- `OpenFiles` fits the pool of connections, the lobbies and the handshakes into three quarters of the limit.
- A failed `accept` pauses the port for 100 ms, and logs nothing.
- If an event loop dies, the process ends with 1, and its unit starts it again.
- A store that runs out of files all the same is opened again, like one with a damaged index.

**Tests.** `HardenedHostIT.moreConnectionsThanTheNodeMayOpenFilesLeaveItServing`, whose steps fail on `b6150dae`; `NodeThreadsTest`; `NodeRunCommandTest`; `SocketsTest`; `DiskTroubleTest.aLackOfOpenFilesIsNoFailureOfTheDisk`.

**Cost.** Under a limit of 4,096 a node takes 1,024 connections with keys. The unit's 65,536 changes nothing.
