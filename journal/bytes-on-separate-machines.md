# Must format 4 send fewer bytes?

**The question.** On one machine, a prototype of the flat steady path holds more than twice Hawser's rate. On separate machines each event also crosses the network
five times, which loopback hides. Does the prototype hold twice BookKeeper's rate on five four-core servers? If not, do payloads to only a majority, erasure coding or fewer acks
get it there? Either of the first two would change format 4, so this is asked before building it.

The smallest cluster that answers it is the target's five servers, and four eight-core load machines. With three, BookKeeper's load was the limit.
