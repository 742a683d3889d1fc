# An idle ledger never got its notary back, and five nodes waited for one

**Found by** a tester (a model) who was asked to break [the wait for the third copy](three-nodes-lose-last-links.md), which caused it.

**How it showed.** Two of five nodes were away while links came in, and returned. The cluster was `fully_replicated` and idle. After a kill of all nodes one stayed down, and the other four could not seal a ledger. 0.7.0 had gone on after 27 s.

**Cause.** Only an append named a notary. A ledger whose last append had met only three healthy nodes stayed without one while it was idle, and nothing showed that. I had taken "written while only three nodes were well" for a state that ends by itself.

**Fix.** `StallWatch` has an idle writer name a notary as soon as a node can be one. That write is the receipt for all its entries. Until it is done the node's copies do not count as complete.
If such a write gets no answer, the next append writes the record again, since the record may name a notary that would get no receipts.

**Test.** `ReceiptsTest.anIdleLedgerGetsANotary…`.

**Cost.** One write to the voters for each such ledger. A node checks its writers ten times a second while one of them has no notary, except in a cluster of three.
