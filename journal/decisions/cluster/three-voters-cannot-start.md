# Three voters of five cannot start by themselves

## Problem

With three zones, five voters lie as AB, CD and E. If the first zone is down and all other nodes start, the [boot gate](../storage/boot-gate.md) waits for a fourth voter. We looked for a rule that lets three go on.

## No rule can

We promise two things: writes go on without any one zone, and no confirmed write is lost to one old disk. Take these two histories.

| | First | Second |
|---|---|---|
| Up to some moment | All five run. | The same. |
| Then | All stop. | The zone of A and B fails. C, D and E confirm further writes, as promised, and then stop. |
| At the start | A, B and E come back. | A, B and E come back, and E has its disk from that moment. |

The three have the same bytes in both, and hear nothing from C and D. Whatever starts them in the first history loses confirmed writes in the second. The argument does not depend on which quorums confirm a write.

| Option | Verdict |
|---|---|
| Quorums with two voters outside every zone | Our first guess. C, D and E have only one outside the second zone, so writes would stop with the first. |
| Seven voters, as 3, 2 and 2 | A start without the three would need all of the other four, and a write may be on only one of them. |
| Six voters, two in each zone | It would work: any two quorums of four share two voters. But every write would wait for four, and every stored list of nodes and every step assumes five. Not built. |
| Have the workers of E's zone witness its position | They learn of a write only after it is confirmed, so the last ones have no witness. |
| Trust the three | It would break the rule that a node with an old disk catches up before it votes. |
| Let the operator say so | Kept. Starting a fourth voter on an empty disk says that this one is the bad disk, and so that the three are sound. |

The guarantees now list the case.
