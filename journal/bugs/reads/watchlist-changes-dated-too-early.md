# A removal from a watchlist took back events

**How it showed.** With windows published during removals, a replay lacked 395 to 500 changes that a connected reader had been sent.

**Cause.** A change read the first unpublished window, and then took its time to write a ledger. Additions had the mirror image: a replay had events that
a connected reader never got.

| Option | Verdict |
|---|---|
| Read the window later | Narrows the race only. |
| Store first, date afterwards, and count the account as watched meanwhile | My first plan. A stream can still send a window that is published between reading the date and storing it. |
| The same, but a stream dates the change before it uses the list | Chosen. The date is set once, by compare-and-set, and nobody acts on an undated list. |

The date is in the index and not in the ledger. So dating is one small write to the voters, which a reader can make although too few nodes are up for a ledger.
A change costs that one write more.

**Tests.** `ChangedWatchlistTest`, and `WatchlistsTest.aChangeWhoseNodeFails…`.
