# console-two-windows

**Found by** the tester of the console (a model), at `03dcd21`, in Chromium.

**How it showed.** While a watchlist was paused for typing, Accounts stayed at its window and Changes went on to the next.

**Cause.** Changes had a stream of its own, which knew nothing of the pause.

**Fix.** Its events wait until the page has moved to their window. While the stream is behind the page, the card says so. Dropping the stream and reading each
window's changes with the accounts would have opened a connection for each window.

**Test.** `ChangingConsoleIT.aPausedWatchlistStaysInOneWindow`.

**Cost.** A change shows up to a second later. A paused page keeps up to 200 changes for each window.
