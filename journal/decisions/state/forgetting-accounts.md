# Forgetting accounts

**Problem.** An account whose links had all expired still existed, alone. So a cluster that meets new ids for ever grew for ever, however soon its links expired: with a constant 150,000 links, memory went from 44 to 133 MB as the ids seen rose from 0.45 to 3.4 million.
[Rows can be freed](expiry-and-freeing-rows.md) only for accounts that no answer shows. `--forget-unlinked` makes an account unseen from the window in which an expiry removes its last link.

**Outcome.** The scan for an expiry sets a bit for each account that loses a link. The repair, move or rebuild that applies the expiry then treats those accounts as it does retracted ones, which are gone unless a link brings them back (`c98f95ac`). Nothing is left of the bit afterwards.

## The rule

The definition leaves three cases open. We chose so that the answer depends on times, and on the windows in which retractions are applied, but never on passes or merges.

| Case | The account | Why |
|---|---|---|
| A request and an expiry both match its last link | goes only if the expiry has the earlier `until` | That is the order in which `seen` is defined. |
| It loses one link to an expiry and another to a request, in one window | goes | Retractions that share a window take effect together. Ordering them would need a bit for every retraction, and a rebuild does not know until its switch which ones share its window. |
| A later request overtakes the expiry, and removes the same link sooner | is alone until the expiry shows, and then goes | The scan cannot know whether it will be overtaken. |

A request with both `seen` and names is carried out in the expiry's own lane. At first its names were cut beside the scan, so a link that only they and the expiry matched counted for the expiry. We knew that, and taught it to both oracles as a corner.
A check from outside rightly called it a wrong answer. In such a window the scan now waits until all partitions have cut the names, and then reads their tombstones.
It [tells them from its own](../../bugs/state/restored-expiry-forgot-nobody.md) by a bit in the tombstone.

## Where the bits are

| Option | Why not |
|---|---|
| Decide in the scan whether the account has any link left, and list only those | An overtaking request may take its other links afterwards, and the expiry then removes the last one. |
| A table of the last expiry's time for each account | 32 bytes for each account, for good. |
| An archive of the accounts, read into a set when it is needed | The move would read it all while a window waits. |
| One bit for each account, and no new scan until the last is applied | Expiries would be put off during every rebuild, and whenever windows are late. |
| Three bits that move on at each stage, as planned | Each stage would have to go through the whole table, and clear it in the window that waits. |
| **Three masks for each 64 accounts, each stamped with its scan** | Chosen. A mask is free once its stamp is applied, so nothing is cleared. If all three are taken, two lie on the same side of the retractions that are being applied, and are merged. It takes about a byte for each account. |

**Both ends need the bit, and a hub's owner does not see most of its links.** A message for every end would have scattered the writes, and the journal keeps each one. So the scan looks up whether the other end is kept in its own store, which is so only for busy accounts, and sends a message only then.
That lookup also showed that half of all tombstones and notes were not needed. See [what that gained](finding-what-expires.md#disk).

**Links that do not bind** have no note, so their accounts would never be looked at. Each such account now gets a note of its own while an expiry that forgets is pending. Alone, that would have sent a full merchant through all its links at every expiry, and then moved it.
So a repair first reads a few entries of each, and drops the note if it finds a link (`StillLinked`).

## What was wrong at first

- **The rules of one window were tried in the order of their arrival.** An expiry is made in its window's first pass, so a request could come before or after it, by chance. The fourth seed of the simulation found that, after 150 seeds in one process had not: there the test made the expiries itself, and always last.
- **A merge could drop a link before the scan saw it,** if a request had overtaken the expiry and its window was no longer kept. Whether the account went would then have depended on merges. We found that by reading. Merges and backups now keep what lies beyond a standing fence (`Fences.purgeable`).
- **A rebuild dropped all its unlinked accounts in one superstep.** That was bounded by what users retract by name. But the first expiry of an old cluster may forget most of its accounts, so it is now a part of each slice that counts.
- **Halving the notes doubled a limit.** A removal by time then stayed in one repair up to twice as many links, and windows were 1.9 s late in `SlowSuperstepsTest`, which allows 1.5. We had not run that test before the change was shared.

## Checked

`ForgettingTest` mixes ids that come and go with hubs, caps, kinds, tags, requests, backlogs, lost heaps, restores at every superstep, and changes of the ages and of the option. It runs 16 seeds, and 150 passed once with every read of every window checked.
`ForgettingRunTest` does so in the simulation, under random faults. `ForgettingIT` takes the option through a backup and a restore, and takes it back.
