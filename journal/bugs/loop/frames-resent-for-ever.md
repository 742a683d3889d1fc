# On a slow line, a loop sent the same frames again for ever

**Found by.** The tester of library assumptions and the commit path (a model).

**How it showed.** Three nodes, each receiving 20 Mbit/s, and a window of a million links. The loop stayed in its second superstep while hundreds of megabytes of copies of the same frames filled the line.

**Cause.** A frame of 2 MiB had a fixed 1.5 s to be acknowledged. Its copy queued behind it, and the acknowledgement of the first was thrown away with its call. Forwarded batches, pages of input and of backups, and answers to queries had a fixed 3 s in the same way.

**Fix.** All of those go through `Rpc.transfer`, which does not count time on the line. A call that is slow sends a small chaser down the same connection. The node's time begins when that is back, and the call ends when a second chaser, sent after that time, is back with no answer before it. A node that answers no ping for the time-out ends the call as before.

**Not chosen.** Watching the sender's queue misses what waits in the kernel and in proxies. Waiting while any bytes arrive from the node never ends for a lost request on a busy line. A time that grows with the size needs a least bandwidth, and cannot know how many senders share the line.

**Test.** `RpcTest`, the three cases of a transfer.

**Cost.** A bulk call that takes over 0.4 s, to a node that answers pings, sends up to four tiny frames a second. A request that was lost on the way to a live node is repeated up to 0.3 s later. Calls in the control lane keep their fixed times, since their sizes are bounded.
