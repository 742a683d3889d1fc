# A short patience made a Java client's queue late

**Found by** the tester of a user's work (a model).

**How it showed.** A program with a patience of 500 ms sent each batch again until it had a verdict. After an outage of 15 s, 191 of 598 links were late. So were 209 of 597 that were queued behind another thread's change of tags.

**Causes.** Each attempt was too short to count as a delay, so the mark moved on with every one. The same option also set how long a slow queue is followed. And a change of tags counted only on a thread that sends links.

**Fix.** A batch that is given up is a delay, and the next one goes on from its clock. A queue is followed for ten minutes, as the manual says. A change of tags counts on any thread, as a lookup does.
Other calls of other threads still do not, since one slow export would hold all windows. The Javadoc had promised that by mistake.

**Tests.** `ProgressTest.aBatchThatIsSoonGivenUp…` and `AutomaticWriterTest.soDoesAChangeOfTags…`.
