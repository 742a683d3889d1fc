# The wait for plain senders grew with the number of dead nodes

**Found by** a tester, which was a model, in a run of 0.7.0 at the brief's full size. The 20 nodes of a killed zone held their window for 33 s, until they were back. By arithmetic, from 36 dead nodes on every window would wait until the bound of 85 s.

**Cause.** A plain sender may pause for 2 s after each refused connection, and may know nothing of which nodes are dead. So `Delays` added 2.25 s for every dead node, for as long as it stayed away. That was itself [a fix](late-at-many-closed-ports.md).

**No fix keeps both promises whole.** A run in which the slowest sender is trying dead nodes looks the same to the cluster as one without it. So the wait either grows, or some such sender is late.

| Option | Why, or why not |
|---|---|
| Leave it | The sum is right for the worst sender. But a cluster of 200 nodes that has lost a zone would publish every window at the edge of the 90 s, for hours. |
| Wait only if plain senders were seen lately | It is a new case, and fails a sender's first request. |
| Count long-dead nodes as three, like the closed ports of nodes that are up | It would delete a branch, and bring the earlier bug back for five dead nodes of twelve. |
| Count them as ten | Built first. `DelaysTest` promises a retry for each of twenty, and 22.5 s less lag did not seem worth taking that back. |
| **Count them as twenty** | Nothing changes with up to twenty dead nodes, and half of the 90 s is always left. A sender that picks nodes at random, with a third of them dead, meets 21 in a row once in 10 billion times. |

**Fix.** A node adds to the wait by itself for 22.5 s after it has died. From then on, all such nodes add at most 45 s together. **The run that showed this would still wait its 33 s.** A cluster whose senders are all named writers avoids that with `--max-retry-wait 0s`.

**Cost.** The client's part has a new sentence: a sender gets past all dead nodes within 45 s. One that pauses for the whole 2 s at each of 21 or more can now be late, and is told so. The Java and Python clients are named writers, which this does not touch.

**Test.** `DelaysTest.theWaitForNodesThatHaveLongBeenDeadStopsGrowing`. With 67 nodes the wait was 151 s before, of which the bound left 85. It was not run on real nodes.
