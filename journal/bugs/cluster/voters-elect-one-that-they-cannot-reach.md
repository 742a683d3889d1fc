# Three voters that reached each other elected nobody

**Found by** the tester of recorded runs (a model).

**How it showed.** One of five voters was cut off from two followers, and then the leader was killed. The cluster was down until the cut healed.

**Cause.** In ZooKeeper's election each voter passes on the best bid that it has heard. The one voter that reached the cut-off one passed its bid to the other two. All three chose it, failed to follow it, and began again, in every round.

**Fix.** Once an election has lasted 2 s, a voter stands still in it for as long as it has connections to no majority. The others' next round then has no bid from it. No vote or quorum changes, so that is as safe as a pause.

| Weighed | Against it |
|---|---|
| Ignore bids for a voter that could not be followed. | The voter in the middle would still vote for it, and two are no majority. |
| Sit out for a fixed time. | Three voters that start at different times could keep missing each other. |

**Test.** `PartlyCutVoterTest`, and the tester's script.

**Cost.** An election that has lasted 2 s may take 0.2 s more.
