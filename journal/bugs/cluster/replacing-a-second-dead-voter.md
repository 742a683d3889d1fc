# The replacement of a second dead voter waits for a check that waits for it

**Found by** a tester of the fixes (a model), on real processes, twice of twice. It is still open.

**How it showed.** Five nodes were killed, and nodes 0 and 1 were gone for good. The others got the operator's word. Node 1 was started empty at its address, and node 0 was to be replaced at a new one, as the manual says.
Nothing was published in 150 s. With both started empty at their own addresses, all links were published after 10 s.

**Cause.** `Readiness.obstacle` begins a replacement only once every other node has checked its copies. A check first seals the node's open ledgers. One on nodes 0, 1 and 2 has an empty copy and a restarted one, so `SealRule`
waits for node 0, whose successor waits to be let in.

**Why it was not mended.** Letting a dead node be replaced while the others merely answer is one line. But the status does not tell a node that only waits for a seal from one that is refilling an empty disk. With two of those,
the dead node may have a ledger's last copy, and its replacement shuts that machine out for good. The rule is there to prevent this. Nodes would have to report that they are refilling, so that the step can allow just one. That was not built.

**Way round.** Start both on empty disks at their own addresses, or give those names to new machines.

**Test.** `StepsTest.aDeadVoterIsReplacedWhile…`, which is expected to fail.
