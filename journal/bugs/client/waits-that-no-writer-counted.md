# Punctual links were late behind waits that the writer did not count

**Found by** a tester of the clients (a model), with `python-queue-late-behind-a-frame.py`, `python-large-send-is-late.py` and `queue-late-behind-lookup-async.py`. The pause of a Python process was a known issue.

**How it showed.** 162 of 170 links were late behind `lookup_frame`, all 1.5 million of one large `send`, and 42 of 150 behind Java's `lookupAsync`.

**Cause.** Python counted a wait only where a method remembered to, only on a thread that had sent, and only after a send had converted its links. It noticed neither a pause of its process nor a slow mark. Java's `lookupAsync` does not pass the transport, which is what tells the writer.

**Fix.** Python's transport tells the writers of every request, and a send holds the mark from its first link. `lookupAsync` tells the writer too.
Python has the rule for pauses. In both clients, whichever thread wakes first now notes the pause. Before, only Java's thread of marks did, so a link that was handed over ahead of it was waited for only for a second.

**Tests.** `test_writer.py`, `test_windows_wait_…`; `AutomaticWriterTest.aLookupThatReturnsAtOnce…`; the timelines with `pause` and `hand`.

**Cost.** Windows wait while `send` reads a slow generator. At first I held the mark from the start of the call, and a generator that waited for traffic would have held every window. In a Java client that writes, `lookupAsync` takes the writer's lock twice.
