# A replaced machine with an empty disk blamed the certificate authority

**Found by** the tester of the fixes to files and guards (a model).

**How it showed.** On a secured cluster it logged for good that it "waits for a quorum of the voters, which must share its certificate authority". The manual, and 0.3.0, say that its id is at another address.

**Cause.** That message came only after the voters had answered, which they no longer do for a host that has left. The node already had the list from the boot gate.

**Fix.** While it waits for the voters, a node that is not in its list says so.

**Test.** `ReturnedHostTest.anEmptiedMachineKnowsWhyItIsNotLetIn` checks the reason. The log's line was checked on real nodes.

**Cost.** None.
