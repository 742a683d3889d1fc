# Catching up on 56,000 windows under a hold ended the coordinator's node

**Found by** the tester of library assumptions and the commit path (a model).

**How it showed.** After an outage, one old batch for each of 56,000 held windows made the control record too large to store, and the node stopped.

**Cause.** The closer kept the head of a queue for each open window, with no bound, and stored them with every lease. Its sightings of delayed batches had the same fault.

**Fix.** Past 256 of either, the two oldest become one that covers both, so no wait gets shorter.

**Test.** `DelaysTest.whatIsSavedStaysSmallAndForgetsNoWaitHoweverManyWindowsAreOpen`. **Cost.** With over 256 windows in play, an early one may wait as long as a later one.
