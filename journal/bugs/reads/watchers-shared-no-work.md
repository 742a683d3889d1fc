# Readers of one watchlist shared no work

**How it showed.** With 10,000 accounts, each reader cost 80 to 140 ms of CPU for each window, and 100 readers fell behind.

**Fix.** The first stream that needs an event works it out, and the others wait for that. The result is held weakly, so it needs no budget. Then 2 readers cost 0.41 s a window, and 40 cost 0.69 s, on a busy machine.

**A wrong guess.** I first named an event by its list and window, since its changes are always the same. But a list that has forgotten old removals owes a gap instead, and a reader got one or the other, depending on the
garbage collector. The name now has the list's version.

**Left.** Readers of different lists share nothing.

**Tests.** `SharedEventsTest`, and `ListsTest.removedAccountsKeep…`.
