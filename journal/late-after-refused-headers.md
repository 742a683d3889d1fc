# A link was late after a 503 for large headers

**Found by** the tester of recorded runs (a model). It came with the [limit on headers](many-headers.md).

**How it showed.** A node with no memory to spare refused a batch with a long memo 0.7 s before its window was due. The retry came 1.5 s later and was `late`.

**Cause.** That refusal is made in the parser, before any route, and so held no window.

**Fix.** It is noted like the other early refusals, by the route of its request line.

**Test.** `LimitsTest.largeHeadersAreCounted…`.

**Cost.** The token is not known at that point. So a stranger who fills that memory can add one detour and a retry to the lag, and no more.

**Open.** The tester of the fixes to closing (a model) measured that on a secured cluster: with 270 kept connections and one request a second, a sender with no token made every window wait 8.5 s. A mend has to parse on to the token
without keeping the other headers, which we did not try. `LimitsTest.aStrangersLargeHeaders…` shows it.
