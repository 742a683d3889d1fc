# A link was late after a 503 for large headers, and then strangers could delay windows

**Found by** the tester of recorded runs (a model), and the second half by the tester of the fixes to closing (a model). It came with the [limit on headers](../http/many-headers.md).

**How it showed.** A node with no memory to spare refused a batch with a long memo 0.7 s before its window was due. The retry came 1.5 s later and was `late`.

**Cause.** That refusal is made in the parser, before any route, and so held no window.

**What failed.** The first fix noted it by the route of its request line, with no token and no key. A sender with no token and 67 kept connections then made every window of a secured node wait 8.5 s.
And a valid batch that was refused for 18 s was still `late`, since a refusal without a key holds a window for one detour.

**Fix.** `HeaderSkimmer` measures the headers before Jetty gets them, and keeps the token and the key. Headers that find no room are skimmed to their end, and the refusal is then noted like the
[one for connections](late-at-full-connections.md). On a real node the stranger's waits fell to 0, and the valid batch was accepted.

**Dropped.** Letting Jetty parse on and discarding its fields. Its buffer for one long line would grow uncounted.

**Tests.** `LimitsTest.aStrangersLargeHeaders…`, `aBatchWhoseHeadersFindNoRoom…` and `headersThatFindNoRoom…`, and `HeaderSkimmerTest`.

**Cost.** Every request's headers are passed over once more, which was not measured. The 503 comes only once the headers have ended.
A request line of over 1 KiB that finds no room is still refused before its token. No batch needs such a line.
