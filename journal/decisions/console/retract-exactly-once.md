# retract-exactly-once

**Problem.** Retract and deny is two calls, and the first takes about 6 s. A tester killed the node, reloaded the page and clicked again in that time, and got none or two retractions.

**Options.** Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Retract first, then deny | Links that come between the two stay. |
| One call that does both | A node that dies between its two steps leaves the same half. Finishing that needs a stored task and someone to run it. |
| A random key in the browser's storage | Storage belongs to one node's address. When that node dies, the page sends its user to another, where a repeat has a new key. |
| A key from the account alone | Keys last for good, so an account that was allowed again could never be retracted again. |
| Hand the order over in the link to the other node | Any link could then remove an account's links. |
| **A key from the account and the count of its earlier retractions, and the order in storage** | |

**How it counts.** The cluster lists no ids. So the console starts the reason with the account, which also lets Retractions name it. Ids in the stored summary would have
changed a format. Two pages that count the same send the same key. If their reasons differ, the second gets a 422, and then finds the first one's retraction.

**When it stops.** Each attempt first looks whether the retraction exists, so an old order never denies an account again that was dealt with and then allowed. After ten minutes an order needs a new word,
since opening a page should not remove links on last week's.

**Costs.** Each attempt reads all retractions, 1,000 a call: nine calls for a year of hourly expiries. Readers see the id in the reason. Nothing goes on while no page of that node is open.
A retraction from the command line is not recognised, so the console may make one beside it.

## The cluster finishes it

That left [a closed tab](../../bugs/console/console-closed-during-the-denial.md), so the second option was built after all, with its stored task. The key and the order in storage stay, for repeats and for the banner.

| Option | Why not |
|---|---|
| Send the retraction as the page closes | It would come before the denial holds, and a browser that crashes sends nothing. |
| Retract right after storing the denial | It is exact, since owners refuse batches that passed an older list. But every sender would get 429s until its node had read the new one. |
| Keep the order in the deny-list's own record | A node of 0.5.0 drops the field when it changes the list. |

Each voter now reads one version every 5 s. `windlass retract --deny` keeps its two calls, since Ctrl-C in the denial is how its user stops a mistake. Neither [denies again](../../bugs/ingest/repeated-retraction-denied-again.md) under a key that has its retraction.
