# A lookup that never fit got a 429 for ever

**Found by** the tester of stress (a model).

**How it showed.** An idle node of 450m refused a lookup of 100,000 rings with 24 tags 30 times, as "in use for now".

**Cause.** The line between 429 and 413 assumed that the call could have the whole pool. But the node holds its indexes and metadata there for good, and its own answers to the call's questions.

**Fix.** The largest read leaves those out, and a refused answer counts for both sides. Tags are asked for in rounds, so that little is under way at once.

**Test.** `MemoryAccountTest.aReadThatAnIdleNodeCannotAnswer…`.

**Cost.** The largest read is about a tenth smaller.
