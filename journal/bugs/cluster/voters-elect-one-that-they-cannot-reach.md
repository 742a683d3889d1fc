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

## What is left

In the last rerun of the script, one try still had no link in after 60 s. Twelve more tries, made to catch its logs, all recovered in 9 to 12 s, as had the try before it. So the fix is incomplete.
The cause is a guess: `connectedToPeer` may stay true for a connection whose packets are dropped, so that the cut-off voter believes that it reaches a majority.

Another 56 tries at `f88371e1` all elected a leader. So it has shown in one of 70, and the cause is still not known.

## A second try

The guess can be made true. With silent connections that stay open, and without the supervisor that renews them, four real voters elected nobody for the 60 s that `PartlyCutVoterTest.soDoTheyIf…` waits.
The cut-off voter never leaves the election. It joins each new round of the others, believes in its majority, and bids again.

My first explanation was that it won each round, and so kept restarting its supervisor's count. The logs refuted that, and a fix at the start of each round changed nothing.

A voter now makes its connections anew before it first trusts them, 2 s after it has lost its leader, and the test passes. Before, that was left to the supervisor, whose 2 s become up to 32 s in a process that is short of processor time.
That may be what happened in the one failing run, but it left no logs, and it has not been repeated. So the entry stays among the known issues.
