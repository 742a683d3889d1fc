# one-token-fills-the-log

**Found by** the tester of limits and guards (a model), from a limit that the manual admitted.

**How it showed.** One `read` token could fill the log of changes, from which nothing is deleted early. Nobody could then change a watchlist on that node.

**Cause.** A full log refused every token alike.

**Fix.** A full log refuses only a token that has written over a thousandth of `--audit-size` to it on that day. Cutting the bodies of refused changes would
not have been enough, since a token may change its own lists without end.

**Test.** `AuditTest.aTokenThatHasFilledTheLogStopsNoOther`.

**Cost.** The log can outgrow its size by that much for each token and day: about 1 MiB by default. The counts are in memory, so a restart forgets them. The log of reads has
[its own entry](token-pushes-out-its-reads.md).
