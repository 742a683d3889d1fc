# Trying to get a wrong answer from retraction

**Problem.** Retraction's oracles, in the simulation and the checker, were written by its authors. A misreading of the rules could be in both them and the code.
So a model that had written none of it made a recorder and an oracle of its own, in Python, from the interface and the manual. That script is not in the repository.

## What was checked

The graphs have 300 to 40,000 accounts, so a whole window can be compared. They are chains with chords, ladders and random graphs, with hubs and long cycles thrown in.
Clients retract accounts, pairs and ranges of time several times a second, send links again, early, and late with restamping, change tags and repeat old keys.
The ids include UUIDs beside their upper-case and almost equal twins. Batches are small, in CSV and JSON lines.

| Promise | Compared |
|---|---|
| A window is exactly what is left | labels, sizes, tag counts and totals, as published and when read again later |
| Merges and then splits lead from one window to the next | also that an old label goes to its largest piece, and the 409 without `?splits=known` |
| Reads show only what is left | members, rankings, paths, histories, own links with both times, and a path's `earliest` |
| Watch events list each change | live through faults, and replayed |
| Order | no read goes back; `until` and `window` of each retraction; one key, one verdict |
| A backup holds every accepted retraction | the restored cluster takes new links and retractions, and is judged in the same way |

17 runs were judged, on one to six nodes and on seven builds: 8,259 applied retractions, 1,538 exports of all labels, 187,000 lookups and 9,602 paths. The faults were 20 pauses, 18 kills,
6 kills of two nodes, 3 of a zone and 5 of all, 6 wiped disks, 2 added nodes and 6 restores. When the oracle was told that each retraction took effect a window later, 20 of its checks failed.

**Limits.** Only a sample of the windows got every kind of read. Growth in a window with retractions is counted, not judged. No network was cut, and no node retired or replaced. One more run stalled, as below, and was stopped unjudged.

## What it found

No label, size, split, path or event was wrong, and no link was lost.

| Finding | How it showed | Outcome |
|---|---|---|
| A ring that is cut and joined again in one window counts as grown | A chain of ten with the same members had a growth of 5. It was too high for 1.2% of the rings ranked in such windows. | Fixed: readers add up the pieces of each old ring |
| A cluster that was behind still repaired in every window | A repair took 108 supersteps against 6. On shared cores, the lag of one-second windows was 19 s against 0.4 s. | 72c00e743, which its author had just landed |
| A repair could take 2,500 supersteps, whatever the window's length | Two retractions in 2,500 accounts took 1,973. That window took 229 s under faults, on overloaded cores. | 996194a3d. A like load then took at most 490. |
| Expiries kept each other going | Each woke a pass in which the next was due. A jump of 500 empty windows took two minutes. | 1650229f5 |
| A key that was repeated after a restore made a second retraction with the same id | It was listed twice. | f71842490 |
| `--expire`, first given to an idle cluster, does nothing until input comes | | In the manual |
| After a restore, retractions go by `until` and not by acceptance | | Left so, since no other order makes sense |

Random runs found the two stalls, the growth and the order. The other three came from reading the code and then trying a corner.

## Wrong guesses

- A cluster of 0.4.0 with links in a window that it had not published might accept a retraction that it cannot do. It refuses it or does it right.
- A hub near a repair's budget might fill a small heap. Hubs of 2,000 to 45,000 went through on `--memory 384m`.
- Reading JSON by its shape might take a line that the parser refuses. 1,149 odd lines and CSV rows got the same verdict alone and among 70 usual ones.
- The short paths might skip a role or the audit log. Neither happened, with tokens alternating on one connection. Calls with a revoked token that had waited in a node
  during its pause of 31 s all got a 401. A real suspend, which stops the monotonic clock, was not tried.
- One corner wanted a retraction within two windows of its `until`, and failed once, just after `go-live`. No such bound is promised. Waiting for `applied` passed, and the delay's cause was not traced.

Trying the fix for [streams across a restore](../../bugs/reads/stream-across-a-restore.md) found two small faults. Chromium's `EventSource` then resumed rightly across a restart, a new cluster and a restore.
`PrivateDataIT` fails without the umask, and `OneRuleTest` without the refusal of placeholders.
