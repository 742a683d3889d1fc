# A reader of `/v1/events` missed windows if its node died before the first event

**Found by** the tester of clients and connectors (a model), from the code.

**Cause.** With no id yet, a browser reconnects as a new reader, which starts after the window that is the latest by then.

**Fix.** A stream that is asked for no start opens with a block that has only the id before its first window, as a watchlist's does.

**Test.** `ReadTest.eventsFollowResumeAndOwnUpToGaps`.

**Cost.** A parser that expects data in every block must pass over that one.
