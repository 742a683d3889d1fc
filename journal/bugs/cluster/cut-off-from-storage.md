# Two nodes that were cut off on the storage port kept their partitions

**Found by.** The tester of the core (a model).

**How it showed.** Two of five nodes, or one zone of six nodes, could not reach the others' stores, and still answered heartbeats. No batch was taken for the rest of 120 s, and `blocked_by` told the operator to start the three healthy nodes.

**Cause.** A member whose journals were stuck was dropped only if it was the only one. A report did not say why they were stuck, and in a cut the nodes of both sides can be.

**Fix.** A node that has been stuck for a second calls the voters' stores and reads the metadata (`StoreReach`). If most stores are silent, or the read fails, it reports that it is cut off, until that ends. The coordinator drops such nodes, keeps new ledgers off them, and names them. It does not if most voters say so, or more than four nodes of several zones: then the stores are out or overloaded.

**Weighed and left.** Dropping any minority of stuck members: with a zone cut off, all six nodes showed as recovering. Treating silent stores as broken links: only nodes that write complain, so a healthy node that was the first to accuse two others would be the one to go. Probing all the time: it would drop working nodes in a starved cluster. Marking silent stores as down: after 60 s a zone that is cut off would move all copies into itself.

**A second bug.** In the simulation, a zone of five nodes that was cut off was never stuck. It wrote all three copies within itself, where no other zone could have read them. A firewall that refuses at once could lead the real placement there too. No ledger now lies wholly in a zone whose loss is to be borne.

**Test.** `CutPortsTest` cuts three kinds of port in three directions, for one node, two and a zone. `PeersTest.aZoneThatAllOthersRefuseWritesNoLedgerOfItsOwn`.

**Cost.** On busy cores the two cases still took 53 and 46 s for 20 batches and a window. A node is found only once it needs a store, so two nodes may go in two plans. If the disks of all other zones are full, one zone no longer writes by itself.
