# console-other-tag

**Found by** the tester of the console (a model), at `633a27b8`, in Chromium.

**How it showed.** `#overview?tag=mule` ranked by another tag in a window without that one. An empty watchlist said "No ring grew", although it lists splits too.

**Cause.** A tag that was missing was treated as no choice at all. Ring did the same.

**Fix.** Both say that nobody has the tag there. The watchlist says "grew or split".

**Test.** `InterruptedConsoleIT.aTagThatAWindowLacksIsNotSwappedForAnother` and `TruthfulConsoleIT.aWatchlistShowsChangesFromLongAgo`.
