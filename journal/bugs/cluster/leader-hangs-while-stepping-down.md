# A hung disk on the voters' leader stopped the whole cluster

**Found by** a tester of durability (a model), on five real nodes.

**How it showed.** Syncs hung on the leader's disk. After 8 to 12 s the other four had no coordinator, and batches got a 503 for as long as the disk hung.

**Cause.** The node was found slow, and stepped down by shutting its server down from another thread. That stopped the processing of requests, and then waited for the hung sync.
ZooKeeper marks a server as stopped only afterwards, so its main loop went on pinging the followers, and nobody held an election.

**Fix.** Stepping down only sets a flag in `LeadingServer`, which the main loop sees within a tick. However a term ends, that server closes its followers' connections before it waits for anything.

**That was not enough.** On real nodes I then hung the disks of the leader and of one follower, and the other three elected nobody for the 44 s that this lasted. Both hung voters still answered in elections for the old term.
Any healthy voter that was just trying to follow that leader made a majority with them, which sent the next one back to it. So a voter now claims no term that it is ending, or that has not begun in the time that followers wait.

**Test.** `SlowVoterTest.soDoesOneWhoseDiskHangs…`, `threeVotersElectALeader…` and `aVoterThatIsElectedWithAHungDisk…`.

**Cost.** None.
