# A read never ended while only the bulk connection to a node was lost

**Found by.** The tester of the fixes to nodes and guards (a model).

**How it showed.** A proxy ended one node's bulk connection to another and took no new ones, as a stateful firewall does. The control connection lived on. A lookup had no reply after 45 s, where 0.3.0 answered it from the standby in 3 s.

**Cause.** The fix for [frames that were sent again for ever](../loop/frames-resent-for-ever.md) ends a transfer when a chaser is back or pings go unanswered. Here neither happens, and reads and calls to an owner looked at their patience only between tries.

**Fix.** A try in a read's first 3 s gives way after 3 s if another node holds the partition. Later tries sit a slow line out, so a large answer still arrives. Reads and calls to an owner end with a 503 after 60 s. A loop's frames keep no limit, since they have nowhere else to go.

**Not done then**, but [since](slow-or-lost-line.md). Such a link still does not count as broken, so a loop that needs it waits until it is mended, as in 0.3.0. For that the network would have to tell the engine that one lane cannot connect.

**Test.** `LostBulkLineTest`. Its first form allowed a lookup 4 s, but a lookup asks once for each level of its trees.

**Cost.** An answer that spends over 3 s on the line may be sent twice. One that needs over 60 s is refused.
