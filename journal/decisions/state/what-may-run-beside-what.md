# What may run beside what, and the state that outlives its subject

## The problem

Release 0.7.0 published wrong rings in six ways, on one node and without a fault. In each, some state outlived what it described: a slot's cache, a table that both forests share, a set without dates.
All but the escaped cap needed two removals to meet. What may run beside what was decided in six places, and the random tests had seldom reached those meetings.

## The rule

`split/Work` has one switch over what is under way. The phases of a rebuild and of a preparation have tables of legal moves. The pass only decides whether there is time.

| Work | Waits while | Why the rest is safe |
|---|---|---|
| All | accounts are being moved | |
| Marking | | Tombstones change no read until they are enacted. Each lane skips only links that are sure to be gone. |
| Sweep | a rebuild joins links | See the slots below. |
| Repair | the rebuild is switching, or the repair was left to it | The second forest is repaired for all retractions by name before its switch. |
| A repair's change | the second forest's repair has searched | Before that, such a repair starts again if the live forest goes on. |
| Repair of a range of time | a rebuild or a preparation runs | |
| Overtaking | the preparation is past searching | Its leavers are staged, and its anchors stored. |
| Detours | a preparation runs (new) | See below. |
| Rebuilding | ids are counted again after an upgrade (new) | |

**Why overtaking is safe without detours.** Take a piece that stays, and the last time that any slice or overtaking repair found one of its accounts firm. The way down from there has only links that no removal has taken since, or a later account would have been checked. So it ends at a stored anchor, or meets a staged account. The last repair checks the first, and the reading slices the second. That holds for a ring's previous tree too, since its anchor is made firm in the current one.

**Options.** Making every later removal wait is the simplest. But a retraction by name would then wait minutes for a rebuild, where it now takes seconds, and under steady expiry no row would be freed. So only detours wait, and the rest got dates.
We also meant to compute the rule once for each pass. Phases change within a pass, so it is computed from the registers when asked.

## The audit

| State | A row is freed | A shared loop is given up | A retraction overtakes | A rebuild reads under an older cut |
|---|---|---|---|---|
| Nodes, hooks, groups, sizes, tag counts (each forest) | The new id is the old account coming back, in a new node. | Written only at a window's finish. | Changed by one repair at a time. | Its own copy. No sweep meanwhile. |
| Expected newcomers | They reuse only vacant slots. | Pass state. An id may keep a slot without existing, and is swept. | No removal takes effect between shared windows. | Copies are taken by window. |
| Full accounts (both forests) | Kept while full. | Stored by window, so dropped with it. | Reset only when the account is gone. | **Was wrong.** The reset now has a date. |
| Bounds and counted neighbours | **Was wrong.** Stale ones are upper bounds, and are now compared with the cap. | **The same.** | Removals only make a bound looser. | Not read. |
| Held edges | None outlasts its window. | A window with any shares no loop until its last pass. | A removal takes effect before a window's links. | It takes only earlier windows' links. |
| The link store | A gone account has no link left. Its marks stay, and cost a question. | Stored by window. | Sightings and tombstones have times. | Enacted links could be seen or not. Now they never are. |
| Notes of removed links | One for a new id only has it checked. | No marking in later windows. | **Was wrong** for links that do not bind, while earlier names waited. | Kept until both forests have used them. |
| Flags of retracted accounts | Moved to the set of ids, once in effect. Kept until then. | Looked up when the account really arrives. | Dated for each lane. | The same dates. |
| Retracted ids without a slot | Keyed by id. | | **Was wrong.** Now dated for each lane. | Through the flags. |
| Expired accounts | **Was wrong.** Kept while marked, and now while a scan may mark it. | | Each mask has its fence. | The same fences. |
| Unlinked accounts | No sweep meanwhile. | | Later removals go by the second forest's repair. | Set from its own cut at each start. |
| Heights and plantings (each forest) | Cleared when the account leaves. A rebuild makes all trees invalid. | Windows never write them. | Searches avoid the prepared removal's links. | Its searches could follow a reset id's links. Mended with the full accounts. |
| Staged accounts, their queue and lists | Kept while staged. | Links queue an account only when stored. | One that is deleted is unstaged when read. The lists begin after the last overtaking. | The switch ends the preparation. |
| A preparation's anchors | A deleted one's neighbours were checked, and a new id is only checked too. | | **Was wrong** with detours. | |
| Arrears | No sweep meanwhile. | Copied by window. | Their notes are kept. | Judged by the dated table. |
| Suspects and early pieces | No sweep meanwhile. | | Compared again after a repair. None runs once they are filed. | |
| Filed hooks | Checked against the link store by time and by a hash of the ids. | Only earlier windows are filed. | The same check. | |
| Returns | Dropped with the slot. | Written at arrival. | | Releases up to 0.6.0 wrote none, which now counts as no date. |
| Label texts | Freed only if the live forest never used them. | | | No sweep meanwhile. |
| Tags | Keyed by id. | Stored by window. | | They have their own arrears. |
| Memos | Those of a forest go when a ring shrinks. | Lost at a rollback. Only the counted neighbours name expected slots. | | One set for each forest. |

This is from reading. It missed the notes, which a tester then found.

## Steering the random tests

`MixedRunTest` had run thousands of seeds without these bugs. Its scans end in one pass, its rings are not deep, and its ids with different caps seldom share neighbours.
`MeetingsTest` has a workload for each meeting, and fails if too few seeds get there. Each failed on 0.7.0's code within its first two seeds. With six seeds each:

| Meeting | Times |
|---|--:|
| A full id goes while a rebuild joins | 7 |
| A retraction overtakes a rebuild | 34 |
| A retraction overtakes a preparation | 21 |
| A retraction overtakes a scan | 54 |
| A sweep ends while an overtaken expiry scans | 15 |
| A range takes effect while later names are marked | 12 |
| A row goes to an id with another cap | 167 |
| A shared loop is given up | 23 |

The counts earned their place at once: four of the first six workloads passed without ever getting to their meeting. Getting there was not enough either. Three reached it and still passed on the old code, for the reasons in their bugs' notes.

## Left open

Four rules of removal still have no test that needs them: [two in the final check](removal-by-heights.md), [stopping a flood at a staged account](preparing-a-large-removal.md), and [cancelling a hearing](detours-in-deep-rings.md). Each only makes a proof stricter. They were not taken out again to see whether the steered runs notice.
In a cluster that stays late, each repair's hold also puts a running rebuild off for another 20 s, unless its arrears are large. That was read and not tried. It delays a rebuild, and changes no answer.
