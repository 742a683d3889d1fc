# An id that a slow retraction had let fill stayed free in the replay, and nothing said so

**Found by** the author of [the replay's pace](../../decisions/restores/the-pace-of-a-replay.md), which was a model.

**How it showed.** A busy cluster takes some windows for a retraction, and an id passes its cap meanwhile. The replay applies the retraction at once, so the id's later links join rings.

**Why no replay can prevent it.** `ReplayedRemovalsTest` runs one history twice, with time to spare and without. Both have the same backup and the same replayed input, and their retractions take effect in different windows.

| Option | Against it |
|---|---|
| Let caps ignore a link from its retraction's `until` on | Results would no longer depend on speed. But it changes the documented rule, and a window would show an id with more neighbours than its cap that is not full. |
| Let `retract` name the window, and keep it in backups of older windows | It helps only those who have recorded it. Repairs, preparations and rebuilds merge retractions, so each would have to be held to an exact window. Not built. |
| List each capped id that loses a link in a replay | With expiry that is nearly all, and only one of a link's two owners hears of its removal. |
| **List the ids that would pass their caps with the removed links** | Chosen. |

**What it does.** When the census reads an id's links in a replay, it also counts those that the replay has removed. They stay in the id's bound, so it is read again at the moment that matters. `windlass full-accounts --in-doubt` prints the list.
A replay can be the slower one too, as when a rebuild of 0.7.0 starts again. So an id that fills while a retraction is overdue is also listed, and so is [one that stays full](id-that-stayed-full.md).

**Tests.** `DoubtfulAccountsTest` runs random traffic in a slow cluster and in a replay, and requires each id that differs to be listed. `SpoiledBackupIT.anIdThatOnly…` runs the command.

**Cost.** A row for each listed id. In a replay an id that has lost links is read somewhat sooner.

**What is left.** The rings still differ. The list misses an id whose row was freed before it came back and links that were removed more than `--keep` earlier. For a backup of an older window the first cluster's windows could be known, and are not used.
