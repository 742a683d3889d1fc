# Old disks published a window again without its links

**Found by** the tester of the core, on 0.5.0.

**How it showed.** Five nodes. Two left, and a third's disk was saved just then. The other three confirmed 100 links and published their window. All stopped. The two laggards and the
saved disk came back, and rightly waited. The operator started a fourth node on an empty disk, as the manual said. The window was published again with 0 of its 100 links, though the fifth
node had everything. A second old disk in place of the empty one did the same.

**Cause.** The boot gate allowed for one bad disk. An empty one used that allowance up, so the manual's remedy silently asserted that no other disk was old.

**What was tried.**

| Rule at the gate | An empty and an old disk | Two old disks | Cost |
|---|---|---|---|
| Allow for one unseen bad disk beside the visible ones | would wait | would lose | The remedy needs a word of the operator's. Not built. |
| Wait a while longer for the last voter | loses later | loses later | Only another time-out. Not built. |
| **Hear all voters, unless running processes vouch** | waits | waits | See below. |

No cheaper rule stops two old disks. Take a cluster that stops as a whole, and one in which two voters leave at that moment and two others later get their disks of that moment back. Those four
have the same bytes in both, and hear nothing of the fifth. Whatever starts the first cluster loses confirmed writes in the second.

**Fix.** `Poll.isEnough` lets a voter pass without the others only if they have just committed its barrier, or if so many answer *from memory* that one of them took part in every write. A process
remembers once it has passed the gate, for as long as its disk does not fall behind what it has held since. So a restart beside running voters, and a change of voters, need no more answers than before.

Otherwise the gate waits, and `blocked_by` now names the missing voters and the operator's word: an empty file for each, on any one voter. The others learn of it from that voter's answer. It is deleted once
there is a quorum. An option was the first idea, but it would stay in a configuration file and accept the next loss too. The word also starts three of five, which took a stand-in machine before.

**A loss in the first fix.** Its tester gave the word on a voter that had kept running. The file was deleted only at a server's first quorum, so it stayed, and a later start with one old disk published a window
without its links. It is now deleted whenever there is a quorum, and at each start of the process, which also covers a copy of a disk that has it (`BootGateTest.aWordIsNotKeptForALaterStart`).

**Cost in availability.** Four of five voters, or three of four, used to resume by themselves after most voters had stopped. They now wait for the last or for the word. That includes a power cut after which one voter stays
dead, a voter that is started on another cluster's directory then, and two voters that restart together while a third is down. Four tests asserted such a start:
`BootGateTest.fiveVotersRecover…` and three of `ForeignDirectoryTest`. They now give the word, and check the same data as before.

**Still unseen.** If every voter that had a write comes back old or empty, no copy of it is left to wait for. And a ledger is still ended by two restarted copies after 20 s without the third, which loses entries if both
stores have lost just their last 2 s. Older stores show by their generation.

**Tests.** `BootGateTest.twoBadDisksAndTwoLaggardsWaitForTheSoundCopy` failed before in both of its cases. `theOperatorsWordOnOneVoterStartsAMajorityOnce` and `PollTest` cover the word.
