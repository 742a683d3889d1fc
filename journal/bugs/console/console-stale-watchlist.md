# console-stale-watchlist

**Found by** the tester of the console (a model), at `03dcd21`, in Chromium.

**How it showed.** A list that was changed or deleted through the API stayed as it was, under "Live".

**Cause.** A view was read again only for a new window, and lists change between windows. The list of all lists had the same fault.

**Fix.** Both are read again every 4 to 5 s, and the view is rendered afresh if the reply differs.

**Test.** `ChangingConsoleIT.aWatchlistShowsWhatOthersChange`.

**Cost.** One read, and one audit line, every 5 s for each visible tab on a watchlist. A list that is deleted and made again with the same accounts between two
reads keeps its old changes on the page.
