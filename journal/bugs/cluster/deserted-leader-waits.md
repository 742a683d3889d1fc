# An elected leader waited long for a voter that had gone back to the election

**Found by** the full test run, on a machine with six times as much work as cores.

**How it showed.** `BootGateTest.aBadDiskAndALaggardWaitForTheSoundCopy` stopped one voter of three, and the other two took no write for 60 s. Nothing was logged. It happened once.

**Cause.** I repeated the case 2,500 times with ZooKeeper's log on. It never took a minute, but twice it took 7 s in place of 0.4 s. One voter had elected the other, then believed a last message
of the dead leader, failed to reach it, and gone back to the election. The elected one waited for its whole limit for joining, and nobody can be elected meanwhile. A follower
that finds the leader's port still closed for 0.4 s has the same effect, and that is likelier under load. [Starved voters](start-short-of-cpu.md) had just been given up to 16 times that limit, which is 80 s.
That this was the minute is inferred, since the failed run had no log.

**Fix.** The leader gives up once a voter that elected it is looking again, and the time for connecting has passed. ZooKeeper has that rule, as `maxTimeToWaitForEpoch`, but it is off by default.

Capping the limit for joining would only have shortened the wait, and cut off starved followers that are really joining.

**Test.** `DesertedLeaderTest` plays the voter that changes its mind. Without the fix the leader never stops waiting.

**Cost.** None. Such an election now costs about 3 s.
