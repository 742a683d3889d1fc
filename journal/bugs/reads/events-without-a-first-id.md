# A reader of `/v1/events` misses windows if its node dies before the first event

**Found by** the tester of clients and connectors (a model), from the code.

**Cause.** With no id yet, a browser reconnects as a new reader, which starts after the window that is the latest by then.

**Tried, and undone.** A stream that was given no start opened with a block that had only an id, as a watchlist's does. A second reader pointed out that this stream has had data in
every block so far, as the manual says, and that a hand-written reader which counts ids or parses each block would break.

That is worse than the gap. What is promised is that a reader with `Last-Event-ID` misses nothing, and a new reader was always told that it starts after the latest window. One that must miss
nothing names its start, as the manual now says.

**Test.** `ReadTest.eventsFollowResumeAndOwnUpToGaps` holds the stream to its old form.
