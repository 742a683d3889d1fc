# A voter that was closed and went on

`ForeignDirectoryTest` failed once in a full run: three nodes were stopped just after a change of the voters and started again in the same process, and the third never came up. The run kept no log of it.

## The cause

After a change, a voter's supervising thread stops its ZooKeeper server and starts another. `Voter.close` ended that thread by one interrupt, and waited 5 s for it.
But `NIOServerCnxnFactory.shutdown` catches an interrupt and goes on. If the close came in those few milliseconds, the thread lived on at the boot gate. When the nodes were started again it passed the gate, and used the directory and the ports of its successor.

A node closes its voter only when its process ends, so a running cluster could not meet this.

## How we knew

- 250 repeats of the test, with pauses of 0 to 1,200 ms before the stop, all passed. So chance alone would not show it.
- With the unsafe moment stretched to 150 ms, the interrupt was lost in about half of the repeats. Where node 0 or 1 lost it, the test still passed, since it looks only at node 2. The one repeat in which node 2 lost it hung as the full run had.
- `ElectorateTest.aVoterThatIsClosedWhileItStopsItsServerForAChangeStaysStopped` closes each voter in that moment, with no change to the product. It found the threads still alive.

That shows that this race gives that symptom. Without the log we cannot prove that the full run met no other.

## The fix

A closed voter starts no server, and `close` repeats its interrupt until the thread has ended. The one other thread that could write to a directory after its close, `ListFollower`'s, now saves nothing once it is closed.
