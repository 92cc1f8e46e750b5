# What limits the flat path on separate machines?

**The question.** On one machine the flat steady path costs much less for each append. Loopback hides the network's cost and the hops, and on separate
machines [the prototype missed the latency limit at every rate](bytes-on-separate-machines.md). What does the product now hold on five four-core servers, beside BookKeeper
and the release before? Is its limit a thread, the cycle or the network, and does a shorter pause between flushes help there?

The smallest cluster that answers it is the target's five servers, and the four eight-core load machines that BookKeeper needs.
