# Short of CPU, a start of all nodes reaches no plan

This bug is open.

**Found by** the tester of recorded runs under faults (a model), at `03dcd21`.

**How it showed.** 16 idle nodes were killed, and started again on one core. All answered HTTP within 39 s. Two minutes later there was still no plan, after four or five
leaders of the voters and three or four coordinators. That happened in both tries. On six cores a fresh window took 21 s. One core is enough for the work itself: the same nodes,
moved to it while they ran, went on publishing. Nothing is lost or wrong.

**Cause.** This is inferred from the counts, and was not traced. Each leader of the voters finds its commits slow and gives way (`EmbeddedServer`), although every voter is as slow.
Each election costs the coordinator its lease.

**What was tried.** Nothing yet. [A start of all nodes](a-start-of-all-nodes.md) names a likely cure, a rest that all voters share.

**Test.** `StartShortOfCpuIT`, which is expected to fail. Its outcome depends on the machine's speed, so it runs only when asked for:

    scripts/mvn verify -pl server -am -Dwindlass.unsteady=true -Dit.test=StartShortOfCpuIT -Dtest=None \
      -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false
