# The console: how near the fraud is, and what a retraction would do

**Problem.** A tester who used 0.6.0 as an analyst saw "8 links" between two accounts that share one, no distance to any tagged account, no way to retract one link, and only a count of links before a retraction that cannot be undone.
The cluster had since gained [searches and previews](../reads/searching-the-links.md). The options below were weighed on paper, and only the chosen ones were built.

| Question | Options | Chosen, and why |
|---|---|---|
| Where does the search go? | A view of its own; a card at the top of Ring. | The card. It is the first thing that an analyst asks. It fills in later, so a slow search holds nothing else up. Without any tag it is left out. |
| Which links does it follow at first? | The kinds that bind; all. | All. Hiding a link to known fraud is the worse mistake, and each link shows its kind and whether it binds. The card says what it did not search, since "none found" reads as an all-clear. |
| Which accounts does it list? | The nearest 50; the nearest ten of each tag. | Of each tag. A tag by prefix, such as all merchants, would crowd out the one fraudster. |
| Who says that a link does not bind? | The page, from the status and lookups; a call for each link; the search. | The search. The verdict needs the window from which each end is full, which no lookup gives, and the rule should stay in `Binding`. A visit already fetched that for paths after a retraction, so it costs no further round. |
| Shortest path, or the links that joined? | Both on one page; a switch. | A switch. In a giant the second can take seconds, and the first should not wait. Where there is no shortest path, the page falls back by itself and says why. |
| How is the question asked? | The browser's prompt; a dialog. | A dialog. A prompt cannot hold a table or wait for one. Its button is disabled until the preview has come or failed. It must work after a failure, because the junk hub that most needs retracting is the one whose preview may be refused. |

**A preview lists more than what comes apart.** Its pieces include the rings at the far end of links that do not bind, which stay whole. Shown as they come, a full device would seem to split into dozens of rings.
One account, or one link, can only split its own ring. So the page looks the pieces' labels up in the same window, and keeps those of that ring.

**One link needs no stored order.** Retracting an account is two steps, and [needs one](retract-exactly-once.md). A link is one call, so it only borrows the key: a hash of the sorted pair and the kind, with the count of its earlier retractions.

**Naming a link that was retracted elsewhere.** The cluster lists no ids. But when a ring loses accounts, the path to one of them in the window before must cross from those that stayed to those that left, and that link is gone. The history names it.
A retraction that split nothing is still only "1 pair".
