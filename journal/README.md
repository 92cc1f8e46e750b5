# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what went wrong. The
code, tests and reviews of this project were made by models. For today's product, read [the manual](../README.md).

Start with [what we took from prior art](prior-art-and-measurements.md), then
[the consensus core](raft-without-trusted-numbers.md).
