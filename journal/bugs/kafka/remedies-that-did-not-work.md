# Two of the manual's remedies added no link

**Found by** the tester of Kafka and the replay in 0.7.0, which was a model.

**How it showed.** With default options, 20 of 20 `partial` letters were `late` when they were tried again. And "a new group and `--late restamp`" added 0 of 20 old links.

**Cause.** A letter keeps its record's time, whose window has nearly always closed. And `restamp` leaves out the links from before the group began, on purpose: a new group would otherwise pour a topic's whole history into the present, after `ingest` has loaded it.

**Fix.** A letter that is tried again is always restamped, in a batch of its own. Nobody tries one again in order to have it rejected. For the second remedy, `--late restamp-all` lifts the floor for a new group. Lifting it whenever another group has read the topic with other fields was rejected: a renamed group with one changed option would then count everything twice.

**Test.** The first three in `RetriedLettersTest`.

**Cost.** With `--late reject`, letters that are mixed with other records make for smaller batches.
