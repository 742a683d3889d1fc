# One killed Kafka source stopped all publishing

**Found by** the tester of clients and Kafka (a model).

**How it showed.** On the wall clock, one of two sources was killed. While its partitions went unread for 45 s, the group's hold kept the window open and the other
partitions filled the room for later windows. The survivor then never got the next window's first seconds accepted, and renewed its hold for ever.

**Cause, fix, tests and cost** are those of [the same cycle in a history](kafka-backlog-deadlock.md).
