# grace-rewrites-due-at

**Found by** the tester of the operator's tools (a model), at `03dcd21`.

**How it showed.** After `--grace` went from 1 s to 30 s, a published window's `due_at` moved, and its lag went from 8 ms to -28,992 ms.

**Cause.** A commit on the wall clock stored no due time. It was worked out at each read, from the reader's present grace.

**Fix.** A commit holds the grace. The due time itself would not do, since one commit covers a run of empty windows. A window is also never shown as due
after it closed, which keeps the lag of older commits from going below zero. The backup's description already has a grace, so its format is unchanged.

The other settings that may change between starts were read for the same mistake. `--keep` and `--keep-links` [had it](../reads/links-empty-after-raising-keep-links.md).
`--future-windows` is stored with each batch's verdict, and `--max-supersteps` bears only on windows that are not published.

**Test.** `ChangedSettingsIT.aPublishedWindowStaysDueWhenItWas`.
