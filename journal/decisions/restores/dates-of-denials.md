# When did an entry join the deny-list?

**Problem.** A backup pairs the links of one window with a later deny-list, so a replay [denied accepted links](../../bugs/restores/replay-denies-an-accepted-link.md). A denial acts on links as they arrive, and a replay has only their times.

| Option | Against it |
|---|---|
| Date an entry by the first open window | Links of the open windows had been accepted too. That is the very case that was reported. |
| Date it beyond all windows that take links | Loses nothing, but lets a junk hub in for nine more windows. It is kept as the fallback. |
| Date it by the last window with a matching link, as a retraction's `until` is | Lets the hub in for the rest of that minute. |
| Have the backup search the later windows for matching links, and list those | Exact, but a backup of a window from an hour ago would read 1.4 billion links at the brief's rate, and their input may have expired. |
| **Search once, when the entry takes force, for the latest time of a matching link** | Chosen. It reads only the unpublished windows, and each owner reads its own. |

The date is exact for links that arrive in order. A link that arrived after the denial with an earlier time was denied then and passes now. I chose to err that way, since the other way loses acknowledged links.
One call's entries share a date, because the search returns one number.

The rough date is stored before the entry, and replaced once the entry is in force. So a crash or a recovering partition leaves a date that loses nothing, and the denial itself never fails for it.
The dates have a key of their own, since a full deny-list already fills its value.

After `go-live` [only links from before the switch](../../bugs/restores/denied-account-links-after-go-live.md) are spared.
A link is spared only until the windows pass the date. Otherwise a late link could be restamped into the present for ever. A repeat of its batch must still get the same reply, so the verdict's note lists the spared links.
