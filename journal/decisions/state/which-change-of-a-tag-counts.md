# Which change of a tag counts

**The problem.** The last change to arrive always won. That [undid a later tag](../../bugs/state/dated-tags-within-a-window.md) within a window, and let a file's old rows [undo a removal](../../bugs/files/changed-tag-file-brings-back-tags.md).

## Times within a window

| Option | Against it |
|---|---|
| Sort each pass's changes | A window may be split into passes at any row. |
| Keep each account's latest time for good, and let it win in all windows | It would mend both bugs at once. But a late change is promised to count from the first open window, and a chargeback is usually dated before the day on which an analyst cleared the account. |
| Order by the sender's own time, but only within a window | On the wall clock all past times land in the present window. Two calls would then have one result if a window ended between them, and another if not. |
| **Order by the time from which a change counts, within a window** | Chosen. Late changes tie at the window's start and go by arrival, as they do across windows. |

A change without a time also gets its window's start, yet must win over what was sent before it. A change that is dated at midnight in a window of a day must not. So a row now has a flag that says whether it is dated.

## Old rows of a changed file

| Option | Against it |
|---|---|
| `ingest` leaves out accounts that once had the tag | A new chargeback of a cleared account would be lost. |
| `ingest` looks up whether the account had the tag at the row's time | That window may no longer be kept, and on the wall clock the row did not count from there. |
| Drop every repeat of a dated change | A program that adds, removes and adds again with one time is promised the tag. |
| **The sender stamps each row, and the cluster drops repeats of a stamp** | Chosen. |

The flag and the stamp are left out of a request's fingerprint, so keys from 0.7.0 still know their repeats.

A backfill has a few tags in each of many windows, which share passes. At first those looked nothing up, on the guess that a row which counts from its own time cannot have been in an earlier window. [That was wrong](../../bugs/state/stamp-ignored-in-a-shared-pass.md). Giving each such window its own pass would have been right, but would take sharing from every backfill with tags. So the stamps of all windows of a pass are looked up together.
