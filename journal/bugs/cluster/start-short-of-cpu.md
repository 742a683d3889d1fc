# Short of CPU, a start of all nodes reached no plan

**Found by** the tester of recorded runs under faults (a model), at `03dcd21`.

**How it showed.** 16 idle nodes were killed, and started again on one core. All answered HTTP within 39 s. Two minutes later there was still no plan, after four or five
leaders of the voters and three or four coordinators. On six cores a fresh window took 21 s. Nothing was lost or wrong.

**Cause.** We had blamed leaders that find their own commits slow and give way. That happened, but most elections came from fixed times. A starved process stands still for
one to three seconds again and again, so followers gave up a leader after 1.25 s of silence, and the leader gave up its followers. Each election took 9 to 45 s. Clients left a voter after 1 s, gave up a call after
2 s, and tried a new session ten times a second. Each try starts three threads, and that took a good part of the core while the voters needed it.

**What failed.** My first fix doubled the times after each short term, as textbooks do. It learnt too slowly, since each lesson cost an election. And a leader that drops its followers one
by one sees no election, so it learnt nothing. The run had five leaders in 200 s.

**Fix.**

- `Starvation` measures how late the process's own threads wake. The third longest delay of the last 30 s stretches its waits for the voters, up to sixteenfold: for silence, for joining, at the boot gate, and as a client.
  Healthy voters keep their usual times, so they still replace one starved leader. No quorum has changed.
- A client also waits longer after a late answer, since the voters may be starved when it is not.
- A leader does not time itself in its first minute, nor while it has been starved ever since. That is the rest that [all voters share](../../decisions/cluster/a-start-of-all-nodes.md#what-still-feeds-on-itself). The coordinator can still find it slow.

**Tests.** `VoterFaultTest.votersThatAreAllStarved…` stops three real voters again and again. `StarvationTest` in the cluster module, `LeaderPaceTest` and `StrainTest` have the rules.

**Cost.** For 30 s after three stalls, a voter bears with a silent leader for up to 20 s, and its node's calls take that much longer to fail. A leader that becomes slow in its first minute stays for about 7 s, and not 2.5 s.
One such follower among three voters is enough. After it had been paused three times for 3.3 s, a paused leader was replaced in 21 s, against 1.6 s without those pauses or in 0.3.0.

**Measured,** on cores that were shared with four to seven times as much other work. Times count from when all nodes answered HTTP.

| Nodes, cores | Code | Leaders, coordinators, plans | A fresh window |
|---|---|---|---|
| 16, one | before | 2, 0, 0 | none in 120 s, and no node had started |
| 16, one | after, with `-XX:-AOTReplayTraining`, which did not help | 1, 2, 1 | none in 400 s; the plan came after 220 s |
| 16, two | after, but for the leader's first minute | 2, 1, 1 | 158 s |
| 90, nineteen | after | 2, 2, 1 | 111 s |

**Still open then,** and [mostly mended since](../../decisions/cluster/polls-that-crowd-out-a-start.md). The elections are gone, but the work is not. Such a start takes each node 15 to 20 s of CPU, and about half of that is the JVM's compilers, which every process runs for itself. So 16 nodes on one core
miss the 90 s, and `StartShortOfCpuIT` is still expected to fail. The run on one core also lost a coordinator, and the wait for one has since come to [follow the store's pace](narrow-link-found-late.md). I did not try a lower priority for the
compilers, which would slow the warming up of every busy node. That test depends on the machine's speed, so it runs only when asked for:

    scripts/mvn verify -pl cli -am -Dwindlass.unsteady=true -Dit.test=StartShortOfCpuIT -Dtest=None \
      -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false
