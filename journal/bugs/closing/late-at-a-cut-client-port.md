# A link was late at a node whose HTTP port alone was cut

**Found by** the tester of recorded runs (a model).

**How it showed.** A firewall dropped everything for one node's HTTP port. A client that timed out there and retried elsewhere was `late` in every window. With all of the node's ports cut, it never was.

**Cause.** A node that reports counted as present, and only the ports of absent ones were tried.

**Fix.** Each node tries the client port of the next one that is up, once a second. If that fails while the node answers a ping, windows wait for it.

| Weighed or tried | Against it |
|---|---|
| The coordinator tries all ports. | A thousand connections a second, or a long wait for a node's turn. |
| Each node tries its own. | That goes by loopback, past most firewalls. |
| No ping | A broken line between two nodes then delayed every window (`DelayedBatchesTest.aBrokenLink…`). |

**Test.** `ChainedWaitsTest.aClientMayMeetANodeThatIsCutOffOnly…`, and the tester's script.

**Cost.** One connection a second at each node on the wall clock. Where a firewall keeps the nodes from each other's HTTP ports, every window waits 6.25 s for plain senders.

**What no node can see.** A cut that lies only between a client and a node, and the first two seconds of any other.

## A closed port is an absence

**Found by** the tester of that fix (a model), on real nodes. The writer's case first showed in the simulation.

| Case | Cause |
|---|---|
| The cut heals while a client is still timing out. Its link was late. | The port was forgotten at the first good try. An absence has a time to settle, and a closed port had none. |
| A client meets two ports that were just cut. Its link was late. | All closed ports counted as one detour, whereas fresh absences add up. |
| One call of a writer meets two cut ports. The writer lapsed. | A writer gets the time to meet every absence, and a closed port was none. |

**Fix.** The coordinator records a closed port as an `Absence`, marked `isOfPort`, and the separate sum is gone. So a port settles, adds up, sets queues back, keeps writers alive and is handed to the next coordinator
by the rules for nodes. It counts from 3 s before its first report. The node stays present, and must still confirm each close.

| Tried or weighed | What went wrong |
|---|---|
| A class `ClosedPorts` at the coordinator, with its own time to settle and its own sum | The healed cut passed three runs of three on real nodes. But `NeverLateTest.stragglersHoldAWindowOnly…[67]` took 13.6 s against a limit of 13 s, and two cuts were late in one run of two when the same ports were cut again soon after they had healed. The code was not kept. |
| One failed try and then a ping, as before | A try that is lost just before a cut between nodes heals is followed by a good ping. That false finding cost a second, and would now cost a detour. It is the likely cause of the 13.6 s. So the port is tried again after the ping. |
| A missed ping clears the finding, as before | Each stutter would end the absence and begin a fresh one, and those add up. Now the last finding stands. |
| Every port that refuses counts for good, like a crashed node's | A firewall that rejects the nodes' tries and lets clients through would take each window of 40 nodes to the bound. |

**Tests.** In `ChainedWaitsTest`: `aClientMayStillBeTimingOut…`, `aClientMayMeetTwoClientPorts…`, `portsThatAreCutAgain…` and `aQueueIsWaitedForBehindABatchThatMetACutPort`. Also `WriterTest.aWriterWhoseCallMeetsOneCutClientPort…`.
On five real nodes, each of the three cases failed three runs of three before, and none after. The two ports were cut again 3 s after they had healed.

**Cost.** Windows wait for up to 6.25 s after a cut has healed, and fresh cuts add up for 22.5 s. Where a firewall keeps the nodes from each other's HTTP ports, a window waits 6.75 s if it rejects, where that was 2.25 s.
There a writer that has died with the default time-out holds its window for a detour for each node, up to a minute, and stragglers are waited for as beside a dead node.
The stored absence has one more field. A coordinator of 0.5.0 takes it for the node's own absence, and ends it at the node's next report.

## What is left

A plain client that meets two ports with one batch, both silent for over 10 s, can be late. So can one that meets [two long-silent nodes](late-at-long-silent-node.md).
`ChainedWaitsTest.aClientMayMeetTwoClientPortsThatHaveLongBeenCut` is expected to fail.
