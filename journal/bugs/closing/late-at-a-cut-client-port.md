# A link was late at a node whose HTTP port alone was cut

**Found by** the tester of recorded runs (a model).

**How it showed.** A firewall dropped everything for one node's HTTP port. A client that timed out there and retried elsewhere was `late` in every window. With all of the node's ports cut, it never was.

**Cause.** A node that reports counted as present, and only the ports of absent ones were tried.

**Fix.** Each node tries the client port of the next one that is up, once a second. If that fails while the node answers a ping, windows wait one detour more.

| Weighed or tried | Against it |
|---|---|
| The coordinator tries all ports. | A thousand connections a second, or a long wait for a node's turn. |
| Each node tries its own. | That goes by loopback, past most firewalls. |
| No ping | A broken line between two nodes then delayed every window (`DelayedBatchesTest.aBrokenLink…`). |

**Test.** `ChainedWaitsTest.aClientMayMeetANodeThatIsCutOffOnly…`, and the tester's script.

**Cost.** One connection a second at each node on the wall clock. Where a firewall keeps the nodes from each other's HTTP ports, every window waits 6.25 s for plain senders.

**What no node can see.** A cut that lies only between a client and a node, and the first two seconds of any other.

## What is left

The tester of this fix found two gaps on real nodes. Neither has had an attempt, and each has a test in `ChainedWaitsTest` that is expected to fail.

| Case | Cause |
|---|---|
| The cut heals while a client is still timing out. Its link was late in three runs of three. | `PortWatch` forgets the port at the first good probe. An absence has a time to settle, and a closed port has none. |
| A client meets two ports that were just cut. Its link was late in two runs of two. | `WindowCloser.unrecordedDetourMillis` takes the longest detour, whereas fresh absences add up. |
