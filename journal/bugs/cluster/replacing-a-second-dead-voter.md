# The replacement of a second dead voter waits for a check that waits for it

**Found by** a tester of the fixes (a model), on real processes, twice of twice.

**How it showed.** Five nodes were killed, and nodes 0 and 1 were gone for good. The others got the operator's word. Node 1 was started empty at its address, and node 0 was to be replaced at a new one, as the manual says.
Nothing was published in 150 s. With both started empty at their own addresses, all links were published after 10 s.

**Cause.** `Readiness.obstacle` begins a replacement only once every other node has checked its copies. A check first seals the node's open ledgers. One on nodes 0, 1 and 2 has an empty copy and a restarted one, so `SealRule`
waits for node 0, whose successor waits to be let in.

**Fix.** A dead node is also replaced while the others merely answer, if at most one of them has an empty or old disk. With two, the dead node may have a ledger's last copy, and its replacement shuts that
machine out for good. The status does not tell a refill from a check, so the coordinator asks each unchecked node at its gate. A node of 0.5.0 counts as refilling.

**Test.** `StepsTest.aDeadVoterIsReplacedWhile…`.
