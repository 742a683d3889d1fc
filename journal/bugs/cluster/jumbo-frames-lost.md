# One node that lost its full jumbo frames stopped the cluster

**Found by** a tester of faults (a model), who followed the last line of [an earlier bug](large-packets-lost.md).

**How it showed.** Five nodes had an MTU of 9,000, and the line to one carried only 8,950 bytes. No window was published, and all nodes stayed `up`.

**Cause.** A probe had 1,600 bytes, which overfills only an Ethernet packet. The stuck connection for large frames was replaced every 3 s, and small messages got through on each new one, so it never counted as lost.

**Fix.** A probe is 100 bytes more than the segment size of its own connection, which the system gives when that is made. The cap is 9,216 bytes, since only loopback has larger packets.

| Weighed | Against it |
|---|---|
| Always send 9,316 bytes | 600 kbit/s in each direction for each node, which would fill a narrow line that the cluster can otherwise judge. |
| Count replaced connections on which no large frame arrived | A receiver that waits for memory ends connections in the same way. The receiver cannot count either, since it sees nothing of a frame whose first packet is lost. |
| Read the interfaces' MTU | It says nothing of the route to one peer. |

**Test.** `BrokenLinksTest.soDoesOneThatLosesOnlyFullJumboFrames`, and `NettyNetworkTest.aConnectionShowsHowLargeItsPacketsAre`.

**Cost.** With jumbo frames or on loopback, probes take 75 KB a second in each direction for each node, where they took 13. Without epoll the size is unknown, and stays 1,600 bytes.
