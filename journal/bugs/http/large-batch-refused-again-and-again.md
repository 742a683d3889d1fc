# A large batch was refused again and again while others were served

**Found by** a run of the suite on two cores, in which `EveryLimitIT` gave up. It failed once more in seven runs on two cores that other work shared.

**How it showed.** One batch got a 429 for memory at every try for two minutes.

**Cause** (read, from that run's refusals). A large batch gets its memory only as the oldest request of its kind. It waits a second for that, and each retry began at the back of the queue. On a slow node, whether
it came first within its second was a matter of chance, with no bound.

**Fix.** A lane remembers the order in which keys were first refused. When the oldest request leaves, the present one with the earliest refusal takes its place. Sorting the whole queue that way was the first idea,
but a returning request would then unseat one that has overdrawn, and both would wait.

**Tests.** `MemoryAccountTest.aRequestThatWasRefusedBecomesTheOldestNext`. `EveryLimitIT` is unchanged.

**Without a key** a retry still began at the back. It is now known by the length of its body, and a false match only lets a request go earlier. One that has neither a key nor a length cannot be known again.
That was by reading too. The test is `LimitsTest.aRefusedBatchWithoutAKey…`.
