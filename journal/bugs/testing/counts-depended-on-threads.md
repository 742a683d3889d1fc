# The tests that count depended on the scheduler

**Found by** a run of the whole suite.

**How it showed.** `ContractionTest.aChainTakesFewSuperstepsInAnyOrder` took 25 supersteps for a chain of 200,000 accounts. Its limit is 24.

**Cause.** The test put a fixed limit on a count that varies. Threads post their messages in the order in which they happen to finish. A new account gets its slot when its first message is read, and
a hash of the slot decides which end of an edge is hooked. So each run builds other trees, with the same labels. There is no random salt, which was the first guess.

The test's three chains, on 64 partitions:

| Supersteps | 20 | 21 | 22 | 23 | 24 | 25 |
|---|---|---|---|---|---|---|
| 8 threads, 450 runs | 50 | 248 | 116 | 29 | 6 | 1 |
| The same with 0.5.0 | 58 | 237 | 121 | 28 | 3 | 3 |
| 1 thread, 60 runs | | 40 | 20 | | | |

So about one run of the suite in 75 failed, also in 0.5.0. With one thread, each chain took the same supersteps and messages every time. The manual promises no figure, only that supersteps follow the logarithm of the links.
They do: on 4 threads, 9 chains of 800,000 took 24 or 25, and 9 of 3.2 million took 29 to 32. `ChainsIT` allows 64 on real nodes, which is far outside this spread.

[An earlier fix](hub-test-depended-on-threads.md) had met threads as a cause, and mended only the one class.

**Fix.** The test was wrong, and the engine is unchanged. The tests of `components` that count now run on one thread, with the same limits and workloads. That includes all that use `RetractingRun`, since the window
in which a retraction is applied follows from counts too. Real nodes still vary as in the table.

Two new tests keep threads covered. One runs the same chains on 8 threads, checks every label, and allows twice the logarithm, which is 35. The other checks both jobs on a hub and random links.

I did not make the order of messages fixed in the engine. Partitions would have to be bound to threads, so that one slow partition holds up others, and in a cluster the order also depends on the network.

**Test.** `ContractionTest.theCountsOfTheseTestsAreTheSameInEveryRun` fails with 8 threads in the harness. I also ran all of the module's unit tests in two JVMs, told that they had 2 and 18 processors, with a digest of each
pass's supersteps, messages and work by partition. Of the 547 cases that run a pass, 542 had the same digest. The other five are the new ones with threads.
