# One clean stop of a Kafka leader stopped all publishing

**Found by** the tester of clients and connectors (a model). [The fix for the end of the wait for producers](kafka-recovery-ends-over-unread.md) had brought it in.

**How it showed.** With windows of 2 s, a leader was stopped and its follower took over at once. The source then read nothing, and nothing was published, until `--max-hold` ran out. With windows of a minute it takes a backlog of over eight.

**Cause.** After a broker's failure a partition holds its window for 30 s, and then until it is read to the end that it had by then. But a partition is paused when it is over `--future-windows` ahead of the slowest, and the slowest was measured by the window that it holds. So the partition was far ahead of itself. With no batch under way, no scout went out either.

**Fix.** The pause is measured from how far the slowest partition is delivered. That one is never paused, so some partition always moves.

**What was rejected.** Exempting only a partition that is waited for. Two sources see the wait end at different offsets, so each could pause the partition that the other waits for.

**Test.** `WatermarkTest.aPartitionThatMustBeRead…`.

**Cost.** During the wait the cluster may get more later windows than before. It pushes back if they do not fit.
