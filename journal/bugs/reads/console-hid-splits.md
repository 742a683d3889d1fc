# The console hid splits, and misread the deny-list

**Found by** a tester of the console (a model), in Chromium.

| It showed | Cause | Fix |
|---|---|---|
| A split vanished from a history after four later windows with retractions. | It searched five windows, and did not say so. | It searches 16 at a time, says that there are more, and offers to go on. |
| A ring that lost two accounts and gained ten in one window showed no split. | It compared sizes. | It looks the old members up in the new window, and names those that left. Above 2,000 it says that it cannot tell. |
| "Ring e1 of 2 accounts" opened a ring of 4. | After a retraction a part's size counts what is left. | The row says "2 accounts from ring e1". |
| An account that a prefix denies was called "not on the deny-list". | Two views each had their own test. | They share one. |
| Hubs kept showing an old count of denied links. | It read the list again, but compared only the entries. | The counts change in place. |
| A retraction that was begun during a refresh was "cancelled". | It used the view's calls, which each refresh aborts. | Its calls end only when the address changes. |

**An option for the splits.** A window's `/splits` lists them exactly, for rings of any size. But it has those of all rings, which may be millions of rows, and no old labels. A list of a ring's splits in the cluster would be the real cure, and would be a change of the stored state.

**Tests.** `RepairedConsoleIT`. It also covers typed text that a refresh wiped, a question before **Allow**, and tables that pushed their buttons off a phone's screen.
