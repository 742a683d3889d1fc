# One slow clock made a new coordinator forget an outage

**Found by** the tester of recorded runs under faults (a model).

**How it showed.** Three nodes, one with its clock 5 minutes behind. After an outage of 40 s with a change of coordinator, 10 to 21 of 46 queued links were `late`.

**Cause.** The successor measured the time without a coordinator once, by the lower of the two clocks that it first heard, and got 0. When the third node came back, the 40 s counted as time with ingest up.

**Fix.** The measuring goes on. Whenever the cluster's time is a second or more ahead of the closer's own line, the line moves up to it. Nobody has reported in that stretch, so it is an
outage by the ordinary rules. Outages are also no longer forgotten on the word of a clock that is behind.

**Test.** `ClientsPartTest.aSlowClockHidesNoOutage`. **Cost.** A jump ahead that lasts now counts as an outage, so the windows that it makes due wait for their grace.
