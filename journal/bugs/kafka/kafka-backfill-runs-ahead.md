# A backfill from many partitions filled the cluster with later windows

**Found by** the tester of the Kafka fixes (a model). [The check of leaps](kafka-long-run-from-a-fast-clock.md) had brought it in, and no release had it.

**How it showed.** A new group read 64 partitions of history. One had 500,000 links in the first window, and the others began an hour later. Over 1.2 million later links got in first, a node of 500 MB reported a shortage, and the window was still open after 200 s. In a second run it closed after 137 s. Before the check of leaps it took 23 s.

**Cause.** A partition's first time is a leap, so it has no firm time until its check is done, and only four checks run at once. Both the pause of a partition that is far ahead and the priority of its batches go by the firm time. So every partition in the queue passed for one that the first window waits for, and its batches took the room that is kept for that window.

**Fix.** A partition whose links show a time past the first open window cuts no batch until its leap is checked. A check needs nothing from the cluster, so the two cannot wait for each other. Three things keep the pause from making links late:

- The wait does not count against `--max-hold`. At first only the checking source knew of it, so another could give the partition up. The commit now shows it like a wait for a verdict, which every source leaves out.
- A failed check lets one batch pass, since the group's consumer may work where a new one cannot connect, and counts as an outage of Kafka. At first it ended the pause for good and silently, which brought the bug back.
- Partitions whose checks have failed queue last, so four that cannot be read do not block the rest.

The tester suggested a pause only for partitions that are far ahead. Those a few windows ahead would still have taken the room.

**Tests.** `FastClockTest.aPartitionSendsNoMore…` and `.theWaitForACheck…`; both fail without the fix. `.aPartitionWhoseChecksFail…` and `.partitionsWhoseChecksFail…` each fail without their rule on failed checks, and `.anotherSource…` and `.aPartitionWaitsFor…` with the first forms. The tester's case now closes its window after 21 s, and after 28 s as a backlog on the wall clock, with no shortage.

**Cost.** A history that leaps all the time is read at the pace of its checks. 4 million links in 64 partitions, in bursts of 3,000 that are ten minutes apart, took 96 s. The tester had measured 50 s without checks, and 2.6 million links in 100 s with checks and no pause. All these are single runs on four cores of a busy machine. One check could cover the later leaps among the records that it reads, which was not tried.
