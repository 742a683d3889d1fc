# A backup of an earlier window lacked last sightings

**Problem.** A merge of the [link store](../../decisions/state/the-link-store.md) folds a link's sightings into its first and last. So a backup of window W had only a bound for each link that was seen after W.
The restored cluster gave null for those, refused a `seen` that ended before the bound, and failed its expiries. A backup of the latest window escaped only by holding up all merges, which slowed every read of own links.

**No fix is free.** To be exact for every kept window, something must hold each link's last sighting in each of them. That follows the sightings, which the store was built not to do. These options were weighed on paper.

| Option | Why not |
|---|---|
| Replay the raw links during the backup | They are stored by key and not by account, so a day of them would be shuffled through the command. A sighting from before the oldest raw link is still missing. |
| Keep every pass's run in the journal, and the merged runs as of the oldest window | A new copy would merge a day of runs again. |
| Do not fold across kept windows | A busy pair has an entry for each window, which every merge and every read passes. |
| Refuse all but the latest window | An earlier window is the one way back from a mistaken retraction. |
| Keep replaced times up to a share of the store | How far back a backup works would depend on the traffic, and nobody could raise it. |
| **Each merge writes the times that it replaces into a run of their own, kept for `--keep-links`** | Chosen. |

Those runs are never merged, and only a backup reads them. It needs only those of the merges that reached across W. They serve only to raise the end of a span that is there, so they know nothing of tombstones.
By default every kept window is exact. Past a shorter `--keep-links`, a backup that would lack a time fails. So the bounds in backups, the 409 and one cause of the state `failed` are gone.

**A backup no longer holds up merges.** It only keeps replaced times from expiring. A node that has just started keeps them for a minute, so the voters no longer repeat the hold.

**The price** is disk: each repeat is stored again at both ends and in all five copies, for as long as its raw link.

A backup can still hold a span that reaches across a standing fence, since the scan had passed that link by the time of the merge. Reading showed that the scan's use of bounds must stay for this; the first draft had removed it.
