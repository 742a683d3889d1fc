# A restart of the Kafka source beside another writer stopped all publishing

**Found by** the tester of clients and Kafka (a model).

**How it showed.** The only source was stopped for 30 s while an HTTP client went on sending. That client filled the room for later windows, and the source could
never show that it had passed the held one. This case ruled out any fix that only limits the source's own partitions.

**Cause, fix, tests and cost** are those of [the same cycle in a history](kafka-backlog-deadlock.md).
