# Three nodes lost links that one disk still had

**Found by** our own test in 0.7.0, which listed it as a known issue. A tester (a model) showed it on real nodes, and that the issue's recipe was wrong: the voters wait for the third node at their start, so it has to start and die again, or an operator has to excuse it.

**How it showed.** Two of three disks lost their last moment, and the third node stayed away for 20 s. Its ledger was closed with 600 of 610 links.

**Cause.** Two denials from restarted copies and 20 s of silence ended any ledger. With a notary that takes four faults to go wrong. Without one, two disks suffice.

**Fix.** A ledger without a notary waits for its third copy, unless one of the others is a witness. A node whose own store has not opened for 20 s excuses itself, or it could never be refilled.

**Test.** `ReceiptsTest.norDoTheyInAClusterOfThree`, which was a known bug.

**Cost.** If all three nodes stop and one stays away, the other two open no partition until it is back, is started on an empty disk, or is retired. They could take no links without it before either, but could answer reads.
A larger cluster waits in the same way for the ledgers that it wrote while only three nodes were well, [until a fourth is well again](idle-ledger-without-a-notary.md).
