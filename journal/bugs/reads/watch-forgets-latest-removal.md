# watch-forgets-latest-removal

**Found by** the tester of recorded runs under faults (a model), at `03dcd21`.

**How it showed.** After 1,000 accounts and then `bob` were removed before the next window, window 0's event no longer had `bob`, and there was no `gap`.

**Cause.** A list remembered 1,000 removals, ranked by window alone. Worse, whichever it dropped, the stream went on as if that account had never been watched.

**Fix.** A list remembers 10,000 removals, so that emptying a full list loses nothing. It also notes the range of windows that the dropped ones covered, and a reader gets
a `gap` for those. With that, the order among equals no longer matters.

**What we thought of and dropped.** Breaking the tie in favour of the latest removal passes the script, and leaves the 1,001st account's events vanishing in silence.

**Cost.** A list's ledger can be nearly twice as large.

**Test.** `ListsTest.removedAccountsKeepTheirEarlierEventsUntilAGapTakesTheirPlace`.
