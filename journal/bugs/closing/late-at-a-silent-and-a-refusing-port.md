# A link was late at one silent HTTP port and one that refused

**Found by** the tester of the closing fixes (a model), on real nodes.

**How it showed.** One node's HTTP port had long dropped packets, and another's had long rejected them. A plain client that met both was `late` in three rounds of three, but only if the silent one had been cut first.

**Cause.** [Long-closed ports](late-at-a-cut-client-port.md#a-closed-port-is-an-absence) shared one allowance of 6.25 s, in the order of their cuts. A silent one used it all.

**Fix.** The two kinds are counted apart: one silent port, and up to three that refuse.

**Test.** `DelaysTest.aLongSilentPortAndOneThatRefusesAddUpInEitherOrder`. On real nodes, no round of three was late afterwards.

**Cost.** Where a firewall drops the nodes' tries at some ports and rejects them at others, a window waits up to 13 s for plain senders.

**What is left.** By the same count, a batch that meets four ports that have long refused can be late. That was not tried.
